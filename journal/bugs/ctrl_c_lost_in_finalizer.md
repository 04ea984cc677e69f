# A Ctrl-C is lost in a finalizer of the runtime's

- **Found by:** The test suite, on a file that was dropped as the signal came
- **How it showed:** The script went on after Ctrl-C, or after its alarm's handler had raised.
- **Cause:** Python drops an exception that leaves a `__del__`, a weak reference's callback or a freed generator. The runtime adds such code to objects that have none under Python: queues, futures, threads, tasks, cursors and HTTP clients.
- **Fix:** All of a script's handlers pass through one place. While a finalizer of the runtime's is on the stack, the signal is only marked as due again. So the handler runs once, just after, where a signal could have come. To run it at once and hold its exception was tried first, and went wrong if the handler had installed another, as a model that tried to break the fix found. A signal that comes during the look at the stack is only noted, since nested looks filled the stack under a fast timer. A file's finalizer is left out, as Python's own loses signals too. Beside a wake-up descriptor of the script's, which would hear the signal twice, only Python's own handler of Ctrl-C is put off. Callbacks in C, the first mend, could not cover `__del__` or the standard weak containers.
- **Test:** `tests/script/test_finalizers.py`
- **Cost:** A walk of the stack for each signal. After 5 s in one finalizer, a further signal is let through to break it.
