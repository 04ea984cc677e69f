# Rollback at Ctrl-C loses workers row

- **Found by:** A model that tested the connectors
- **How it showed:** The main thread's rollback at Ctrl-C undoes a worker's insert. The resume counts that insert as committed, so the row is lost with no park. Inside the main thread's `with connection:`, a pool's job inserts a row, asks a model, inserts another and commits. Ctrl-C comes in the model call, so the main thread rolls back while the job goes on to its commit. Then a resume.
- **Cause:** script/boundary/drivers/sql.py. A rollback is no side effect, so the resume passes over the one that the clean-up made. `_keep` then takes the worker's replayed commit for the end of a transaction that has both inserts.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.
