# The first round of guesses passed the limit on waste

- **Found by:** A model that tested the quota.
- **How it showed:** 247 calls were wasted, of 48.
- **Cause:** Only guesses that had ended counted.
- **Fix:** All count until they are claimed.
- **Test:** `tests/quota/test_slots.py::test_the_first_round_of_guesses_keeps_to_the_limit_on_waste`.
- **Cost:** A loop of 250 calls takes about four rounds, not one.
