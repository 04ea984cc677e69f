# A tool with an open connection lost its slot

- **Found by:** A model that looked for regressions
- **How it showed:** Six tools were connected at once under `--quota db=2`, and the server refused four.
- **Cause:** A tool gave its slot up at any inner call of another quota.
- **Fix:** One that has used a socket or a command keeps it.
- **Test:** `tests/script/test_slots.py`, `test_a_tool_with_a_connection_keeps_its_slot_through_a_call_of_another_quota`.
- **Cost:** If such tools of two quotas call each other, they can wait for 10 minutes.
