# aiohttp's connect timeout is lost with the script's own transport

- **Found by:** A model that tested the connectors
- **How it showed:** With a proxy or a client certificate, `ClientTimeout(connect=...)` never fired. `sock_connect` raised a bare `TimeoutError`, which `except aiohttp.ClientError` does not catch, and replay raised `ConnectionTimeoutError`.
- **Cause:** The hook connects after the library has left the block that times connecting and words its timeout.
- **Fix:** The hook keeps that timer, and raises `ConnectionTimeoutError` in the run as on replay. A request that lookahead sends gets the shorter of the two limits.
- **Test:** `tests/transport/test_own_failures.py`.
- **Cost:** None.
