# A Ctrl-C is lost in a finalizer of the runtime's

- **Found by:** The test suite, on a file that was dropped as the signal came
- **How it showed:** The script went on after Ctrl-C, or after its alarm's handler had raised.
- **Cause:** Python drops an exception that leaves a `__del__`, a weak reference's callback or a freed generator. The runtime adds such code to objects that have none under Python: queues, futures, threads, tasks, cursors and HTTP clients.
- **Fix:** All of a script's handlers pass through one place. If one raises there while a finalizer of the runtime's is on the stack, the exception is held, and the signal is marked as due again until the finalizer has returned. So it is raised only where a signal could have come. The handler runs once. Callbacks in C, the first mend, could not cover `__del__` or the standard weak containers.
- **Test:** `tests/script/test_finalizers.py`
- **Cost:** None, unless a handler raises. After 5 s in one finalizer, a further signal is let through to break it.
