# Seven early votes shared one key

- **Found by:** A model that tested the shadow.
- **How it showed:** They all got one answer.
- **Cause:** One request was kept for each digest, and the digest left the key out.
- **Fix:** Such requests run in order, and none is sent with the shadow's `call_id()`.
- **Test:** `tests/early/test_ids.py`.
- **Cost:** Those votes do not overlap.
