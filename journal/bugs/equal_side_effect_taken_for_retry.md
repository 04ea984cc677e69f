# The next of seven equal votes passed for a retry

- **Found by:** A model that tested the quota
- **How it showed:** A loop skipped a vote that guesses had got refused, and counted six.
- **Cause:** Any equal request closed an open refusal.
- **Fix:** Only one from the same call of an installed library does, which is told by that call's frame. So does one from a library's
  decorator, or from a loop that ends at its first success and keeps nothing of its failures (`boundary/retry_loops.py`). Any other parks.
- **Test:** `tests/faults/test_refused.py`, `test_the_next_turn_of_a_loop_is_not_taken_for_a_retry`.
- **Cost:** A retry by recursion or around a whole tool parks. At first every retry loop did.
