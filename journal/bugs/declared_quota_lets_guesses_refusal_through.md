# A declared quota hid its guesses from the rest of their host

- **Found by:** A model that tested the quota
- **How it showed:** With `--quota model=16`, a write to the model's host got a 429 that wrong guesses had earned, and the
  run ended with 0.
- **Cause:** Guesses were remembered by their quota or by their host, never both.
- **Fix:** Each is entered at its host too. A read is asked again, and a side effect parks. See [One account of
  guesses](../one-account-of-guesses.md).
- **Test:** `tests/session/test_blame.py`, `test_guesses_under_a_quota_count_for_the_other_calls_to_their_host`.
- **Cost:** One more signal between gateways for each such host.
