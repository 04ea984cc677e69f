# A run that was retried before it began repeated its retry on a resume

- **Found by:** A model that tested batches and projects
- **How it showed:** It paid a second time.
- **Cause:** The warning was left out of an empty trail.
- **Fix:** The trail is begun for it, with the retry's seed.
- **Test:** `tests/client/test_retry.py`: test_rows_that_were_cancelled_get_the_new_code_whether_or_not_they_had_begun.
- **Cost:** None measured.
