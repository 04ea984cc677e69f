# A move loses a line that was appended in a tool's temporary folder

- **Found by:** A model that tested folder checkpoints
- **How it showed:** The run's runner was killed. The run moved and ended with status 0, without the line.
- **Cause:** Not known. The reproduction of [a like bug](temp_folder_of_skipped_tool_loses_writes.md) passes.
- **Fix:** None. It is open.
- **Test:** `tests/reproductions/moves/moved_tool_temp_folder_loses_line.py`, expected to fail.
