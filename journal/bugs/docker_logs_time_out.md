# A timeout set on a response's socket was ignored

- **Found by:** A model that tested the SDKs
- **How it showed:** Following a quiet container's log timed out, although the Docker SDK had turned the timeout off.
- **Cause:** The request had left with its first timeout.
- **Fix:** The script's side keeps the current one. A shorter one ends the request at the gateway.
- **Test:** `tests/transport/test_giving_up.py`: a timeout that is set on a response's socket counts.
- **Cost:** A shortened timeout runs out 0.6 s late, since the gateway may hold a batch for that long.
