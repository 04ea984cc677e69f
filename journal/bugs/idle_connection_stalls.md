# A connection was reused after its client would have dropped it

- **Found by:** A model that tested network faults
- **How it showed:** A request timed out on a path that forgets idle connections after 6 s.
- **Cause:** Shared connections were kept for 30 to 45 s, whatever the client's own limit.
- **Fix:** No request takes one that has been idle for longer than its client allows.
- **Test:** `tests/transport/test_as_the_client_would.py`: no connection is used that has been idle for longer.
- **Cost:** More handshakes for httpx, whose limit is 5 s.
