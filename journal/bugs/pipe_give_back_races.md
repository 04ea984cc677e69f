# Input that a child had not read was still lost now and then

- **Found by:** A model that attacked the fixes
- **How it showed:** Once in 75 tries. With a second child on the pipe, `cat` took thousands of its lines.
- **Cause:** The thread's own new reader passed for a descendant of the child. Nothing looked for a second child.
- **Fix:** The thread says first that it has stopped. Nothing is given back once another child reads the pipe, so those
  bytes are still lost.
- **Test:** `tests/script/test_pipes.py`: test_each_attempt_sees_what_plain_python_does,
  test_a_second_child_gets_what_the_first_has_left.
- **Cost:** None measured.
- **Also:** By reading, input that was noted just after the exit could park a replay. Replay now takes it too.
