# A lost runner's slots were freed at once

- **Found by:** A model that recorded the cluster under load.
- **How it showed:** The server had twice its quota.
- **Cause:** As in dropped_guesses_exceed_quota.md.
- **Fix:** The same.
- **Test:** `tests/quota/test_slots.py::test_a_call_whose_end_nobody_sees_keeps_its_slot`.
- **Cost:** Under a full quota, the resume waits for up to 30 s.
