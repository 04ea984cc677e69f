# Closed connections old session keeps its lock

- **Found by:** A model that tested the connectors
- **How it showed:** After a runner is lost, the script's own dead session keeps a lock that the script has released by closing its connection. The script opens a connection for each item, takes `pg_try_advisory_lock`, asks a model, and closes the connection. Its runner falls silent during the model call, as at a power cut or a pause, so the server keeps the session.
- **Cause:** Replay catches up only at the first new step. By then the script has closed the replayed connection, and `Database.closed` in script/boundary/drivers/sql.py has forgotten its lock. The next connection has replayed nothing, so it never calls `_end_dead_sessions`.
- **Fix:** None yet. The script has passed since a new attempt ends the old one on its machine. That is unlikely to help across machines.
- **Test:** `tests/reproductions/clients/closed_connections_old_session_keeps_its_lock.py`, expected to fail.
- **Cost:** None measured.
