# aiohttp reached a proxy without its login

- **Found by:** A model that tested the SDKs
- **How it showed:** Every request for an http:// URL got 407.
- **Cause:** aiohttp adds the header as it connects, which the hook puts off until the head is written.
- **Fix:** The hook adds it first.
- **Test:** `tests/transport/test_as_the_client_would.py`: aiohttp signs in to a proxy.
- **Cost:** None measured.
