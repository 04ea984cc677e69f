# A run under a deleted run's id got that run's ending or answer

- **Found by:** A model that tested the operator's tools; a model that tested the quota
- **How it showed:** It finished with the old script's output, or its side effect was never sent.
- **Cause:** The id began again at epoch 1, and a session inherited calls by id alone.
- **Fix:** Epochs go on from the deleted run's, and sessions, files and followers check the base. See [late
  writes](../late-writes.md).
- **Test:** `tests/protocol/test_late.py`: test_a_deleted_runs_successor_takes_none_of_its_writes,
  test_a_new_run_gets_no_answer_of_a_deleted_runs_side_effect.
- **Cost:** A row for each deleted run, for 30 days.
