# A Ctrl-C was lost as an unclosed file was dropped

- **Found by:** A model that tested the operator's tools, when `test_a_local_run_is_resumed_after_ctrl_c` hung once
- **How it showed:** A SIGINT just as `open(path, "w").write(text)` closed its file was ignored in 7 of 7 tries, and in none of 448 under Python.
- **Cause:** The signal waited until the runtime had closed the file, and was then raised in a weak reference's callback, where Python ignores exceptions.
- **Fix:** That callback runs no Python code. None of 43 signals was then lost. The callbacks for dropped threads and queues still do.
- **Test:** None that fails every time without the fix.
- **Cost:** None.
