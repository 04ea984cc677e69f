# aiohttp's total timeout raised a connection error

- **Found by:** A model that tested the SDKs
- **How it showed:** A script that retries connection errors sent a payment twice.
- **Cause:** `total` was passed on as the read timeout, and aiohttp rounds its own timer up.
- **Fix:** aiohttp's own timer ends the request.
- **Test:** `tests/transport/test_giving_up.py`: aiohttp's total timeout raises its own error.
- **Cost:** None measured.
