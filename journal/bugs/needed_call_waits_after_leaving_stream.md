# A call waits for guesses after a stream is left

- **Found by:** A model that tested the quota
- **How it showed:** Under `model=4`, a script closed a stream at its first word, and its next call waited for guesses of 20
  s.
- **Cause:** The stream drains in the run's seat, since the server is not declared to stop at a hang-up.
- **Fix:** None. The guesses leave before anything shows that the answer is a stream, so only a second seat for every run
  would help, and a script that leaves two streams would need a third. With any guess out, enough left streams make a call
  wait or the server pass its quota. `--cancellable` ends the wait.
- **Test:** `tests/session/test_finding_quotas.py`, `test_a_call_after_a_stream_that_was_left_does_not_wait_for_guesses`,
  expected to fail.
- **Cost:** None.
