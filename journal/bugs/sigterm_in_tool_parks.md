# No resume worked after `sys.exit` from a handler inside a tool

- **Found by:** A model that tested resuming
- **How it showed:** Each resume parked with nothing to settle.
- **Cause:** The exit was saved as the tool's own outcome.
- **Fix:** An exception that comes from a handler is an interruption.
- **Test:** `tests/script/test_files_proof.py`: test_a_handler_that_exits_inside_a_tool_counts_as_a_crash.
- **Cost:** None measured by itself.
