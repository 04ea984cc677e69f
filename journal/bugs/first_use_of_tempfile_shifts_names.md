# The first use of `tempfile` shifts a resume's names

- **Found by:** A model that moved scripts with pools
- **How it showed:** A pool's jobs ran commands in temporary folders. After a move one folder had another name, and the run parked with nothing to settle.
- **Cause:** `tempfile` draws a name to try its folder, on its first use. On replay that was another thread's, or came after a skipped tool's.
- **Fix:** That trial is neither recorded nor drawn from the run's seed. A run that an earlier release began goes on as before.
- **Test:** `tests/script/test_temporary_names.py`
- **Cost:** None measured.
