# A stream that another run's guesses cut was taken for whole

- **Found by:** A model that tested the quota
- **How it showed:** One row of a batch printed half an answer, which the server had aborted under another row's guesses.
- **Cause:** Only the run's own guesses were looked at, and never for a side effect.
- **Fix:** The host's account decides, and the run parks. See [One account of guesses](../one-account-of-guesses.md).
- **Test:** `tests/session/test_blame.py`, `test_a_stream_that_breaks_beside_another_runs_guesses_parks`.
- **Cost:** The park. A stream that ends with no word at all is still believed if its gateway has seen no whole one from that
  host.
