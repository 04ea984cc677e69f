# An error of the script's own class kept its destructors from running

- **Found by:** A model that attacked the fixes to destructors.
- **How it showed:** A script changed a file while such an error was in flight, or ended on one. No `__del__` of its globals ran at exit,
  and a wrapper that it had left open, such as gzip's, lost its data.
- **Cause:** The note of a clean-up held the error's class, whose methods hold the script's globals. So did `sys.last_value`, as destructors
  were run early for a child, and the cache of classes for a `sqlite3` factory of the script's.
- **Fix:** The note has the class's name. `sys.last_value` and its kin are cleared first, as Python does. That cache is gone.
- **Test:** `tests/script/test_destructors.py`.
- **Cost:** None.
