# The destructors of a script's globals ran too late to print or send

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** After one call of a tool, or one reading of a clock, a `__del__` that printed at exit printed nothing.
- **Cause:** The runtime's caches held the script's globals, functions and classes. So Python could not collect them until it
  had cleared `sys` and every library.
- **Fix:** Those caches are emptied as the run ends. They were found by walking from every module to the script's globals.
- **Test:** `tests/script/test_tool_replay.py`.
- **Cost:** None measured.
