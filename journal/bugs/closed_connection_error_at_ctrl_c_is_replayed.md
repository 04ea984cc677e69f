# Closed connection error at Ctrl-C is replayed

- **Found by:** A model that tested the connectors
- **How it showed:** Ctrl-C closes a database connection under a worker. The resume replays that error, closes its new connection too, and saves no more rows. A pool's jobs ask a model and insert the answer, and log any database error. Ctrl-C comes in a model call, and the main thread leaves `with psycopg.connect(...)` before that job inserts. The resume exits with 0 and an empty table.
- **Cause:** script/boundary/drivers/port.py, `Port.cross` saves the error of a worker's call that came after the stopping signal like any other, though only the main thread's clean-up caused it, and the resume does not repeat that clean-up. On replay, sql.py, `_keep` then closes the real connection, so every later statement fails too.
- **Fix:** See [the rule](../a-stop-is-one-mark.md).
- **Test:** `tests/script/test_stops.py`.
- **Cost:** Such a resume may park.
