# A rollback displaced another run's result, or the log of `tee`

- **Found by:** A model that tested resumes, as a lead
- **How it showed:** Two runs shared a folder. One was resumed, and the other's file went to `displaced`.
- **Cause:** Every change in the folder during a command counted as that command's.
- **Fix:** A file that an unrelated process has open for writing is left alone. If another run of the same state folder
  was at work there, the run parks. Other writers still cannot be told apart: inotify names no process, and fanotify
  does so only for root.
- **Test:** `tests/script/test_files_proof.py`: test_a_rollback_parks_if_another_run_was_at_work_in_the_folder,
  test_a_rollback_leaves_a_file_that_another_process_is_writing.
- **Cost:** A park where runs share a folder and an idempotent command is cut short.
