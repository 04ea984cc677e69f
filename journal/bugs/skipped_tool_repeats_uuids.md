# `uuid4` repeated ids after a resume

- **Found by:** A model that tested the core
- **How it showed:** Four records got two ids.
- **Cause:** A skipped `prefetch` tool had drawn from the script's streams, and replay did not move their counters.
- **Fix:** The counters are recorded with the tool's outcome.
- **Test:** `tests/script/test_tool_replay.py`: test_a_skipped_tools_draws_are_not_drawn_again.
- **Cost:** None measured by itself.
