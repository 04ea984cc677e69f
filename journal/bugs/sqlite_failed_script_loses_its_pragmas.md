# A failed SQLite script lost its pragmas on a resume

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** Foreign keys were off after the resume, so a delete did not cascade.
- **Cause:** Replay redid a connection's settings only for statements with no error.
- **Fix:** The rewrite of a connection's private state, in `script/files/databases/private.py`, had closed it by the time that it was reported.
- **Test:** `tests/reproductions/local/sqlite_failed_script_loses_its_pragmas.py`.
- **Cost:** None measured.
