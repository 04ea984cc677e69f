# Replay gave a command's later output before a timeout

- **Found by:** A model that tested ordinary scripts
- **How it showed:** A loop that read until `select` timed out got, on a resume, the output that had come after that timeout too.
- **Cause:** Replay wrote all of the output at once, so one read took it.
- **Fix:** Each piece notes how many waits for that command's pipes had run out, and is held until as many have again. It is held for at most 10 s since the last, because a script whose last clock readings were lost may wait less often.
- **Still open:** The order between the two pipes. A piece would have to be held until the script has read the other pipe, and a script that reads one to its end first would hang there.
- **Test:** `tests/script/test_beside_commands.py`: test_output_that_came_after_a_timeout_is_not_read_before_it.
- **Cost:** A third number in an event's gate, which earlier builds ignore.
