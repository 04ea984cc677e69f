# A lost gateway's guesses were blamed for hours

- **Found by:** A model that tested the quota.
- **How it showed:** A script's own 429 was hidden and asked again.
- **Cause:** The last signal of a lost gateway never expired.
- **Fix:** It expires 61 s after that gateway's last beat.
- **Test:** `tests/quota/test_slots.py::test_a_lost_gateways_guesses_are_blamed_for_a_minute_only`.
- **Cost:** None.
