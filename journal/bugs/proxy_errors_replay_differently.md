# A proxy's errors replayed as others

- **Found by:** A model that tested the SDKs, and a model that tested libraries
- **How it showed:** A resume blamed the site for a dead proxy, crashed on an error with no status, or parked over a
  traceback.
- **Cause:** Errors were rebuilt from a class and one string, and httpx's without the proxy's code.
- **Fix:** A refusal, the proxy's address and a TLS error's fields are saved. httpx replays through a twin of the
  proxy's pool.
- **Test:** `tests/transport/test_as_the_client_would.py`: a proxy's errors, and a traceback through a proxy.
- **Cost:** None measured.
