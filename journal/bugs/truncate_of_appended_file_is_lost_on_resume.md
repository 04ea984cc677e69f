# A truncation was lost on a resume

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** A spool kept a line that the script had truncated away.
- **Cause:** The handle was still a scratch file, since its last append had no mark, and only that was shortened.
- **Fix:** A new truncation first puts the real file behind the handle.
- **Test:** `tests/reproductions/local/truncate_of_appended_file_is_lost_on_resume.py`.
- **Cost:** None measured.
