# Some calls made after Ctrl-C escaped the park

- **Found by:** a model that attacked the fixes to threads
- **How it showed:** With the call in a generator's `finally`, an inner `except`, a tool or a task's own request, every
  resume died of the old Ctrl-C, or could not be settled.
- **Cause:** Only the innermost exception of the calling thread was looked at, and only outside tools.
- **Fix:** The whole chain of exceptions counts, in any tool, and a task tells the thread that makes its request. Counting
  every call after the signal was rejected: a script that finishes its item first would have that work repeated.
- **Test:** tests/script/test_ctrl_c.py, `test_so_do_those_made_elsewhere`.
- **Cost:** None measured by itself.
