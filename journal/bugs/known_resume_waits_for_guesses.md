# Moved runs waited for guesses

- **Found by:** A model that tested the quota.
- **How it showed:** Chains stood still for 30 s after their gateway died.
- **Cause:** As in known_new_run_waits_for_guesses.md.
- **Fix:** The same. They now go on after 1 to 2 s.
- **Test:** `tests/quota/test_slots.py::test_new_runs_start_at_once_and_share_the_slots_that_guesses_have_left`.
- **Cost:** The same.
