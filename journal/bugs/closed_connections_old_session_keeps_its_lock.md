# Closed connections old session keeps its lock

- **Found by:** A model that tested the connectors
- **How it showed:** After a runner is lost, the script's own dead session keeps a lock that the script has released by closing its connection. The script opens a connection for each item, takes `pg_try_advisory_lock`, asks a model, and closes the connection. Its runner falls silent during the model call, as at a power cut or a pause, so the server keeps the session.
- **Cause:** Replay catches up only at the first new step. By then the script has closed the replayed connection, and `Database.closed` in script/boundary/drivers/sql.py has forgotten its lock. The next connection has replayed nothing, so it never calls `_end_dead_sessions`.
- **Fix:** Before its first live statement on a server, a resumed attempt ends the sessions of earlier ones, and waits up to 10 s for them to go.
- **Test:** `tests/reproductions/clients/closed_connections_old_session_keeps_its_lock.py`.
- **Cost:** One query for each server in a resumed attempt.
