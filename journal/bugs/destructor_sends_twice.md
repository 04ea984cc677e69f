# What a destructor sent at exit was sent again by a finished run

- **Found by:** The project's own README admitted it, and had an expected failure for it.
- **How it showed:** Running a finished run again under its id repeated the request.
- **Cause:** Destructors run after the record has ended, while modules are being cleared. Running them earlier would change
  which of them work.
- **Fix:** The trail notes where an attempt exited. An attempt that exits at the same place, or a `verify`, ends at a
  destructor's first connection or process, and says so (`boundary/destructors.py`).
- **Test:** `tests/script/test_tool_replay.py`.
- **Cost:** A crash between the record's end and the destructor leaves the request unsent, with a line on standard error.
