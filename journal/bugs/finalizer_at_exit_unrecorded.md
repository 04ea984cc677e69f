# A destructor's request at exit was lost, or is repeated

- **Found by:** A model that tested the core
- **How it showed:** A POST from `__del__` failed on a missing codec, or went off the record.
- **Cause:** The record ends before modules are cleared. The script's own transport had never run, and could no longer
  import.
- **Fix:** The codec is loaded before the end, so the request goes. Still open: running a finished run again repeats it.
  Running destructors early would change their order, and pull objects from under daemon threads.
- **Test:** `tests/script/test_tool_replay.py`: test_a_destructor_can_send_as_the_script_exits, and the expected failure
  after it.
- **Cost:** None measured by itself.
