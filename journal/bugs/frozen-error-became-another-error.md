# A tool's error became a `FrozenInstanceError`

- **Found by:** A model that attacked the fixes to destructors.
- **How it showed:** A tool raised an exception that was a frozen dataclass, and the script's `except` clause missed it. An uncaught
  exception with a length of 0 was shown as the runtime's `AssertionError`.
- **Cause:** The runtime assigned to `__traceback__` and `__context__` to hide its frames, which calls the class's `__setattr__`.
  And it tested an error for truth.
- **Fix:** `marks.set_fields` sets them as the interpreter does.
- **Test:** `tests/script/test_tool_replay.py` and `tests/script/test_like_python.py`.
- **Cost:** None.
