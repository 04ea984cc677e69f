# Guesses timed an order out, and it was placed three times

- **Found by:** A model that tested the quota
- **How it showed:** Wrong guesses filled the queue of a server with two workers. An order with a timeout of 4 s was retried,
  and carried out each time.
- **Cause:** Only a read's timeout was judged against guesses.
- **Fix:** The timeout starts again once the guesses have ended, and the run parks after ten timeouts. The order is now
  placed once, with no park. See [One account of guesses](../one-account-of-guesses.md).
- **Test:** `tests/session/test_blame.py`, `test_a_side_effect_does_not_time_out_behind_guesses`.
- **Cost:** A side effect that is slow by itself may get its answer beside guesses, where Python would have timed out.
