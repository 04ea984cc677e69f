# An aiohttp upload of CSV lines parked every resume

- **Found by:** A model that tested the clients
- **How it showed:** The park said that the script uploaded other bytes.
- **Cause:** A chunk that ended in `0` and CRLF was taken for the last one.
- **Fix:** A parser finds the end of the chunked body.
- **Test:** `tests/transport/test_as_the_client_would.py`: an upload whose chunk ends like the last one.
- **Cost:** None measured.
