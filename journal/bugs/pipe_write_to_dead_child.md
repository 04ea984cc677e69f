# A write to a child that had ended could succeed

- **Found by:** A model that tested the connectors
- **How it showed:** With no crash, about one job in ten was dropped with no `BrokenPipeError`.
- **Cause:** The thread closed the pipe some time after the exit.
- **Fix:** The exit waits for that.
- **Test:** `tests/script/test_pipes.py`: test_each_attempt_sees_what_plain_python_does.
- **Cost:** None measured.
