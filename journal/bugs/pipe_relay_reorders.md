# A child's output reached the script's pipes late

- **Found by:** A model that tested the connectors
- **How it showed:** With no crash, a shell's stderr went to the next command in 90 of 500 turns, and pieces written to
  one pipe were scrambled.
- **Cause:** Each pipe has its own thread, and nothing waited for one.
- **Fix:** Stdout waits for the stderr that is already written, and the exit waits for both. Neither waits for a full
  pipe that only the script can empty, which would hang.
- **Test:** `tests/script/test_pipes.py`: test_each_attempt_sees_what_plain_python_does.
- **Cost:** One `poll` for each piece of stdout.
