# A writer thread's later rows were lost after a stop or a failure

- **Found by:** A model that tested the core
- **How it showed:** The main thread's `finally` ended the thread, which closed its file. After the resume and a
  settlement the file had 2 rows of 5.
- **Cause:** The close was replayed, so all later rows went to a scratch file.
- **Fix:** After a signal that close is forgotten: see thread_closes_file_at_stop.md. Otherwise, if the script closes
  the file after replay has ended, with more than the run had appended, the file gets the rest.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_writer_thread_that_a_failure_had_ended_gets_its_later_rows_into_the_file.
- **Cost:** None measured.
