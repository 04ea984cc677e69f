# A worker's cancelled requests kept their slots

- **Found by:** A model that looked for regressions
- **How it showed:** A run of 7 s took minutes.
- **Cause:** A request that was given up in the queue still got its slot, which then rested as after a hang-up.
- **Fix:** The worker hands it back as unused, the agent passes that on, and an unused slot does not rest.
- **Test:** `tests/script/test_slot_waits.py`, `test_what_goes_on_while_calls_wait`.
- **Cost:** None.
