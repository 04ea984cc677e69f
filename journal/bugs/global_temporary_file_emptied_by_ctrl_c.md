# Global temporary file emptied by Ctrl-C

- **Found by:** A model that tested the core and the connectors
- **How it showed:** A `NamedTemporaryFile` with no `with` was missing or empty on the resume after Ctrl-C, an exception or `sys.exit(1)`.
- **Cause:** Its destructor removed it after the record had ended, so that was not taken back.
- **Fix:** A failing attempt copies the temporary files that are still open. The resume puts back those that are gone.
- **Test:** `tests/script/test_broken_off.py`.
- **Cost:** One copy of each such file when a run fails.
