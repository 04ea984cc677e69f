# A side effect took an earlier one's key

- **Found by:** A model that tested the core
- **How it showed:** After two crashes a refund was never sent, and got the cancellation's receipt.
- **Cause:** Keys were numbered by a count of steps, and a withdrawn read lowered it.
- **Fix:** The next number lies past every key in use.
- **Test:** `tests/script/test_tool_replay.py`: test_a_tools_side_effects_keep_their_own_keys_over_two_crashes.
- **Cost:** None measured by itself.
