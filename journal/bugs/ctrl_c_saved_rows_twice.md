# Rows saved after a caught Ctrl-C were appended again

- **Found by:** A model that tested resuming
- **How it showed:** The first rows were there twice.
- **Cause:** A clean-up was seen only while an exception was in flight.
- **Fix:** It begins when SIGINT or SIGTERM reaches a handler. On going live, a recorded change that replay has not come
  to parks the run, and so does an unrecorded one while it is behind.
- **Test:** `tests/script/test_files_proof.py`: test_a_script_that_ctrl_c_has_stopped_ends_as_one_plain_run and
  test_a_script_that_has_stopped_gracefully_ends_as_one_plain_run.
- **Cost:** None measured by itself.
