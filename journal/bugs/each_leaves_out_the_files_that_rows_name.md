# A batch left out the files that its rows name

- **Found by:** A model that tested batches and projects
- **How it showed:** Every row failed.
- **Cause:** The folder was packed before the rows were read.
- **Fix:** A batch and its retry are packed with the arguments of the first 1,000 rows, and a run's retry with its own.
- **Test:** `tests/client/test_projects.py`: test_the_files_that_rows_name_are_shipped_with_a_batch_and_with_its_retry.
- **Cost:** None measured.
