# A restore fails if it is suspended and continued

- **Found by:** A model that paused the tests' processes at random
- **How it showed:** `cluster restore` failed with "unterminated dollar-quoted string", and changed nothing.
- **Cause:** The statements after the dump are longer than a pipe holds, and went to `psql` in one unbuffered write. A stop, as by Ctrl-Z, ends such a write early.
- **Fix:** It writes until all is written.
- **Test:** `tests/cluster/test_backup.py`
- **Cost:** None.
