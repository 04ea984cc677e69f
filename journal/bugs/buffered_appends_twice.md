# Buffered lines were appended twice after Ctrl-C

- **Found by:** A model that tested resuming
- **How it showed:** Each line from before the stop came twice.
- **Cause:** Replay's copies were still in Python's buffer when the file's end was matched.
- **Fix:** That buffer is flushed as replay goes live, and the next mark tells a later replay to do the same.
- **Test:** `tests/script/test_files_proof.py`: test_a_script_that_ctrl_c_has_stopped_ends_as_one_plain_run and
  test_buffered_lines_come_once_after_a_stop_and_then_a_crash.
- **Cost:** None measured by itself.
