# A longer pause never reached the other gateways

- **Found by:** A model that tested the quota.
- **How it showed:** They guessed within a `Retry-After` of 40 s.
- **Cause:** A second refusal of one wave raised no alarm.
- **Fix:** It does if the pause grows.
- **Test:** `tests/quota/test_slots.py::test_a_longer_pause_in_a_second_refusal_reaches_the_other_gateways`.
- **Cost:** None.
