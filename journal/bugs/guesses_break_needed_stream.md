# An error that guesses caused in a stream reached the script

- **Found by:** A model that reproduced the limits which the docs admit
- **How it showed:** A server broke streams halfway when over four were open, and the script died of `openai.APIError`.
- **Cause:** Only a silent cut parked, on the view that scripts retry a loud one.
- **Fix:** An overload, a server's error or a lost connection beside guesses parks too. See [One account of
  guesses](../one-account-of-guesses.md).
- **Test:** `tests/session/test_blame.py`, `test_a_stream_that_breaks_beside_another_runs_guesses_parks`.
- **Cost:** A script that would have retried such a stream parks.
