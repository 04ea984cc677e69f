# A read from a pipe was no wait

- **Found by:** A model that tested early calls
- **How it showed:** The script read `ready`, and then got a lookup's answer from before that.
- **Cause:** A read that did not block left no sign.
- **Fix:** Each read of a pipe, a terminal or a socket is a wait. So is a statement on a SQLite file that something else has changed. See [unknown means stale](../unknown-means-stale.md).
- **Test:** `tests/early/test_stale_lookups.py`: reads of a pipe and a socket pair, and a query.
- **Cost:** An `fstat` for each `os.read`, and two `stat`s for each SQLite statement.
