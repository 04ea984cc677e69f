# An emptied spool got its old lines back beside threads

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** After a kill during a model call, a line was uploaded twice.
- **Cause:** Beside threads there are no marks, so replay appended all that the shortened file lacked.
- **Fix:** The run notes that the file was shortened, and a resume parks if the handle was still open. It does too if a file that a stop had closed has become shorter.
- **Test:** `tests/reproductions/local/emptied_spool_gets_old_lines_back_beside_threads.py`.
- **Cost:** Such a script needs a settlement after each crash, and a look at the file, which may then get the old lines.
