# `retry` gave the result of a deleted run's retry

- **Found by:** A model that tested batches and projects
- **How it showed:** Tuesday's retry printed Monday's report.
- **Cause:** A retry was tied only to an id.
- **Fix:** It must have the run's seed too. Otherwise the command is refused.
- **Test:** `tests/client/test_retry.py`: test_the_retry_of_a_deleted_run_does_not_answer_for_a_new_one_with_its_id.
- **Cost:** None measured.
