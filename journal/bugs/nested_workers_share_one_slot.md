# A tool's workers all shared its slot

- **Found by:** A model that tested the quota.
- **How it showed:** Eight calls ran under a quota of 2.
- **Cause:** Each child inherited the slot.
- **Fix:** Children ask the agent, which lends the slot to one at a time.
- **Test:** `tests/script/test_slots.py::test_the_server_never_has_more_than_the_quota`.
- **Cost:** A message for each call.
