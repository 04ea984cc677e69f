# One 429 exceeded a quota that is not cancellable

- **Found by:** A model that tested the cluster.
- **How it showed:** Guesses were hung up on, and their slots were used again.
- **Cause:** The congestion controller shed guesses whatever the quota.
- **Fix:** It sheds none that the quota would drain.
- **Test:** `tests/quota/test_slots.py::test_a_refusal_does_not_free_the_slots_of_guesses_that_the_server_goes_on_with`.
- **Cost:** If that provider shrinks, needed calls are retried until the guesses end.
  In `benchmarks/congestion.py`, the slowest chain then takes 1.06 times its time in order, where it took 1.01.
