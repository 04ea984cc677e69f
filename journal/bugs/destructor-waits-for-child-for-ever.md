# A destructor that waited for a child hung

- **Found by:** a model that fixed the resuming of files
- **How it showed:** `stdin.close()` and `wait()` in a global's `__del__` never ended. 0.2.0 hung too, unless a tool's call
  had kept the destructor from running.
- **Cause:** Python runs those destructors after it has frozen the threads that serve the child's pipes.
- **Fix:** If a script ends well with children running, its globals are let go before the run ends. Handing the pipes to
  `cat` was tried first, and still hung.
- **Test:** tests/script/test_pipes.py, `test_a_globals_destructor_may_end_its_child`.
- **Cost:** One collection at the end of such a script.
