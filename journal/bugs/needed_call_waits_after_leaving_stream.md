# A call waits for guesses after a stream is left

- **Found by:** A model that tested the quota
- **How it showed:** Under `model=4`, a script closed a stream at its first word, and its next call waited for guesses of 20
  s.
- **Cause:** The stream drains in the run's seat, since the server is not declared to stop at a hang-up.
- **Fix:** A local quota keeps one slot from guesses while a tool's answers are streams, or may be and none has come yet. A cluster
  has its reserve. Several left streams [cannot be provided for](../limits-of-quotas.md).
- **Test:** `tests/session/test_finding_quotas.py`, `test_a_call_after_a_stream_that_was_left_does_not_wait_for_guesses`.
- **Cost:** Such a run has one guess fewer in flight. A quota of 2 keeps no such slot, since it would have no guess.
