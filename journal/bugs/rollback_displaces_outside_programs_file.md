# A rollback displaces an outside program's new file

- **Found by:** A model that tested idempotent commands
- **How it showed:** A file that another program had made in the run's folder was moved to `displaced`, and the run ended with status 0.
- **Cause:** Only the files that a rollback restored were checked against the command's second try.
- **Fix:** The run also parks if that try makes neither a removed file nor one with a like name.
- **Test:** `tests/script/test_restarts.py`
- **Cost:** A command that had left a file which its second try does not make now parks.
