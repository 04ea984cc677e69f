# A batch's retry ran queued rows with the old code

- **Found by:** A model that tested batches and projects
- **How it showed:** 51 of 51 rows gave the old output, with exit code 0.
- **Cause:** A queued row is a run with its own copy of the job, which a resume only queued again.
- **Fix:** New code stops the batch first. A run that was never claimed takes the present job as it is queued, and any other cancelled one is retried. A feeder with a job from an earlier turn starts nothing.
- **Test:** `tests/client/test_retry.py`: test_rows_that_were_cancelled_get_the_new_code_whether_or_not_they_had_begun.
- **Cost:** One migration.
