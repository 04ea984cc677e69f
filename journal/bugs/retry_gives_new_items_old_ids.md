# A retry gave new items the ids of finished ones

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** A script that empties an inbox and names results by `uuid4` was retried. Its next results overwrote the first ones, with exit code 0.
- **Cause:** A retry has the earlier run's seed, also when it skips that run's items.
- **Fix:** Once a retry has seen a file that the earlier run wrote or removed, listed its folder or queried its SQLite database, it draws from streams of its own. A test for a file that it then changes does not count. The new name still parks once, as any new file beside an old one does.
- **Test:** `tests/reproductions/local/retry_gives_new_items_old_ids.py`.
- **Cost:** Prompts that hold such a draw are paid for again. numpy's global generator keeps the earlier seed, and work that is skipped by a command's or C code's file is not seen. Neither was tried.
