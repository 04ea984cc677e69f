# New runs waited for guesses, even with no call to make

- **Found by:** A model that tested the quota.
- **How it showed:** Scripts that used no quota started after 20 s.
- **Cause:** A run did not start until it had a seat in every quota.
- **Fix:** It starts after 0.25 s at most, and 5 s later its needed calls take any free slot.
- **Test:** `tests/quota/test_slots.py::test_new_runs_start_at_once_and_share_the_slots_that_guesses_have_left`.
- **Cost:** Beyond the reserve, live scripts share the wait with newcomers.
