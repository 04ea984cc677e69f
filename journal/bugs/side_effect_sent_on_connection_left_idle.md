# A side effect failed on a connection that only the runtime had left idle

- **Found by:** A model that checked the cluster's record
- **How it showed:** A session posted, asked a model for 8 s, and posted again. The server reset the idle connection, and the run died of `ConnectionError`, where Python succeeded.
- **Cause:** The runner sent the model calls, so the client's own connection at the gateway stood idle, and was trusted for ever. Guesses, stalls and waits for a quota idle it too.
- **Fix:** A connection that a request has gone past, or was late for, is replaced after a second of idleness, unless it has signed in.
- **Test:** `tests/transport/test_upstream.py`.
- **Cost:** A new connection for such a side effect.
