# The shadow sent the side effects of a generator that a `prefetch` tool was given

- **Found by:** A model that tested the core.
- **How it showed:** Six tickets were opened for Python's two, some from a branch that was never taken.
- **Cause:** Both sides took whatever ran during a tool for its own.
- **Fix:** In the shadow, a generator belongs to the tool that made it, or to none. A tool that is given a native iterator
  runs in order. On the real thread, a request is not the tool's while a generator among its arguments is running, or
  one that a `map` or the like draws from. A model that tested the fix found the second gap. A
  coroutine or a function that a tool is given stays covered by its mark, as a marked wrapper is written for just that.
- **Test:** `tests/early/test_handed_on.py`.
- **Cost:** None measured.
