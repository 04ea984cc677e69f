# An INSERT that waited for the lock was taken for committed

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** A local batch lost a row after Ctrl-C, with exit code 0.
- **Cause:** Any change to the file since the intent counted as the run's commit. A statement outside a transaction has no lock yet, so the change may be another writer's, or the rollback of an old journal.
- **Fix:** The intent says whether a transaction was open. If none was and the file has changed, the resume parks.
- **Test:** `tests/reproductions/local/sqlite_waiting_insert_taken_for_committed.py`.
- **Cost:** A kill between such a statement's commit and its note parks, even with no other writer.
