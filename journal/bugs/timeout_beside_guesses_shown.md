# A timeout behind guesses was shown under a declared quota

- **Found by:** A model that tested the quota.
- **How it showed:** A call of 2 s with a timeout of 5 s raised, where Python succeeds.
- **Cause:** Only a host with no quota hid such a timeout.
- **Fix:** It goes again. If no later call was answered meanwhile, guesses stop and end first (`gateway/retries.py`).
- **Test:** `tests/quota/test_slots.py::test_a_timeout_behind_guesses_is_not_shown_under_a_declared_quota`.
- **Cost:** A call that is slow by itself is sent twice while guesses are about.
