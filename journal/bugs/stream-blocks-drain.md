# An open stream kept a drain, a run or a slot for ever

- **Found by:** A model that tested the cluster
- **How it showed:** The script froze during a drain, and a finished run could not be deleted.
- **Cause:** The gateway let go of the script, and then waited for the stream with no limit.
- **Fix:** A draining gateway serves a stream for up to 120 s and then cuts it. A finished run's streams are cut at once,
  and any other call within 600 s.
- **Test:** `tests/protocol/test_late.py`: test_a_draining_gateway_serves_a_stream_and_yet_ends,
  test_a_stream_that_a_script_leaves_open_ends_with_it.
- **Cost:** None.
