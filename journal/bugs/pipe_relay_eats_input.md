# A child took all of a pipe, though it read one line

- **Found by:** A model that tested the connectors
- **How it showed:** With no crash, the script read nothing from a pipe that it had lent to `read line`.
- **Cause:** The thread copies ahead of the child, and the rest was dropped.
- **Fix:** At the exit, the script's descriptor gets a pipe with the unread bytes, which `cat` goes on feeding. Copying
  in lock step with `tee` was rejected, since it would slow every pipeline.
- **Test:** `tests/script/test_pipes.py`: test_each_attempt_sees_what_plain_python_does.
- **Cost:** None measured.
