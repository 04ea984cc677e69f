# A Redis watch missed an `EXPIRE`, and a pool's `reset()` kept its `SELECT`

- **Found by:** A model that tested the connectors
- **How it showed:** The transaction went through after a resume, or a write went to another database.
- **Cause:** The digest had only a key's content, and only `disconnect` ended a pool's settings.
- **Fix:** The digest has the time of expiry, or before Redis 7 whether there is one. `reset` ends the settings. A response's callback is watched like any converter.
- **Test:** `tests/script/test_client_sessions.py`.
- **Cost:** None measured.
