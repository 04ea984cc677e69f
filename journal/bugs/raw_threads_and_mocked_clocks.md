# Raw threads, mocked clocks and subinterpreters

- **Found by:** A model that tested the core
- **How it showed:** On a thread from `_thread.start_new_thread`, a request parked each resume, and an append was made twice. A `mock.patch("time.monotonic")` was called by the runtime, and raised when its values ran out.
  On Python 3.14, a resume that should have parked at a subinterpreter's write aborted with a damaged heap.
- **Cause:** Such a thread gets a name that no other attempt has. From reading, a module of the runtime that is first imported under a mock keeps it. The park ran the runtime's code in the subinterpreter's thread.
- **Fix:** None was tried.
- **Test:** `tests/script/test_replayed_children.py`, expected to fail, for the first two.
- **Cost:** None.
