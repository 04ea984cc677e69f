# A lookup overtook a send on a socket that a tool had left open

- **Found by:** A model that tested the connectors
- **How it showed:** With no crash, counts came from before the script's own writes through `http.client`.
- **Cause:** Outside a tool, only the opening of a socket counted as a write.
- **Fix:** Such a send counts too, for as long as the socket is open. So does one on a connection taken from a Redis pool.
- **Test:** `tests/early/test_stale_lookups.py`: a send on a connection that a tool has left open.
- **Cost:** Lookups then go in order, as after a socket that the script opens itself.
