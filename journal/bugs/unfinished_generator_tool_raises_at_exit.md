# A half-read tool raised at exit

- **Found by:** A model that ran streams, MCP and agent frameworks under faults
- **How it showed:** A generator with `@tool` that a global still held printed a `TypeError` as Python shut down.
- **Cause:** Closing it took a snapshot of the process, after `sys.path` had been cleared.
- **Fix:** Once Python is shutting down, the generator is just closed.
- **Test:** `tests/transport/test_feeds_and_tasks.py`: `test_a_tool_that_is_left_half_read_is_closed_quietly_at_exit`.
- **Cost:** None.
