# A stream that a worker thread had acted on was asked again

- **Found by:** A model that tested the quota
- **How it showed:** The run then diverged for good.
- **Cause:** A step counted as a consequence only for its own thread's streams.
- **Fix:** A side effect counts for every open stream.
- **Test:** `tests/faults/test_late_nodes.py`: test_a_cut_stream_that_has_been_used_is_not_asked_again.
- **Cost:** More parks where threads stream and write side by side.
