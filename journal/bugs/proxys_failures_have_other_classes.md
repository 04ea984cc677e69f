# A proxy's failures have other classes

- **Found by:** A model that tested the connectors
- **How it showed:** With requests, a proxy that reset a plain request gave `ConnectionError` for Python's `ProxyError`. One that was silent at `CONNECT` gave `ReadTimeout` in the run and `ProxyError` on replay. aiohttp's `ClientOSError` became a `ClientConnectorError` on replay.
- **Cause:** urllib3 chooses the class by whether it is connected to its proxy. The hook set that flag on a closed connection, and replay guessed it.
- **Fix:** The flag is saved with the failure, and is not set once the connection has closed. Replay gives aiohttp's `ClientOSError` if the run had that. Records of earlier releases keep the guess.
- **Test:** `tests/transport/test_own_failures.py`.
- **Cost:** None.
