# A side effect got a 503 that guesses caused

- **Found by:** A model that tested the quota
- **How it showed:** A server that takes four requests was full of guesses that had been hung up on.
- **Cause:** A 503 with no `Retry-After` was not judged for a side effect, and a guess was forgotten at its hang-up.
- **Fix:** Both count now, and the run parks unless an SDK retries. See [One account of
  guesses](../one-account-of-guesses.md).
- **Test:** `tests/session/test_blame.py`, `test_a_503_for_guesses_that_were_hung_up_on_is_not_shown`.
- **Cost:** A server's own 502, 503, 504 or lost connection parks a side effect that had guesses beside it.
