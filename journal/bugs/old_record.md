# A record of 0.1.0 resumed with a stale cursor

- **Found by:** A model that tested resuming
- **How it showed:** `lastrowid` was 0 after a skipped tool.
- **Cause:** That format did not keep changes to Python's own objects, other than containers, files and generators.
- **Fix:** A skipped tool of that format parks if it can reach such an object.
- **Test:** `tests/script/test_format1.py`: test_a_tool_that_could_reach_a_cursor_is_not_skipped.
- **Cost:** None measured by itself.
