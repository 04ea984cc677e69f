# A retry reused answers about files that it had rewritten

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** It got the old lint result for new code, and a command's old complaint about a file that it had now written.
- **Cause:** Only recorded side effects made a retry's lookups fresh, and only the earlier script's files counted for commands.
- **Fix:** After its own change to a file, a retry inherits no command, no lookup with `reads`, and no loopback lookup that names the file.
- **Test:** `tests/reproductions/local/retry_reuses_answers_about_files_it_has_rewritten.py`.
- **Cost:** Those are asked again, or park, even if the file has the same content.
