# A second child on a pipe lost what the first had not read

- **Found by:** A model that attacked the fixes
- **How it showed:** With no crash, a child read one line of a pipe and ended. The script started another on that pipe
  without waiting for the first, and it got nothing.
- **Cause:** A thread copies the pipe to the child, and what is unread was given back only when the script waited.
- **Fix:** It is also given back before another child is started on the same descriptor, if the first has ended. That is
  noted, so that replay does the same. A read by the script itself passes no hook, so that case is still open.
  How much a child has read is also noted as it ends, for a crash that comes before the next one starts.
- **Test:** `tests/script/test_pipes.py`: test_each_attempt_sees_what_plain_python_does, a second child gets what the
  first has left.
- **Cost:** If the first child has closed its output and lives on, the second starts up to 0.1 s later.
