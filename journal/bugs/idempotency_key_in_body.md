# A wrong guess spent an idempotency key that was in its body or URL

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** A key from a counter went out with a guess, and then with the script's side effect.
- **Cause:** Only headers were looked at.
- **Fix:** A JSON key or parameter that is named like one keeps the request from starting early.
- **Test:** `tests/early/test_ids.py`.
- **Cost:** None measured.
