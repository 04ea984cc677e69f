# A gateway's pause parked a run that was printing a stream

- **Found by:** A model that compared the build with 86da5a3f
- **How it showed:** The stream was whole at the gateway when that woke, and the run was parked all the same.
- **Cause:** A gateway that had lost a run dropped its reads, and the store took no more of their parts.
- **Fix:** It reads a stream that the script may have begun to its end, and saves it in rows of a new kind, `LEFT`, which no epoch fences. A resume that would park waits for those as
  for a side effect's outcome, and takes them only if they begin with the saved parts. Older gateways do not read that kind.
- **Test:** `tests/faults/test_streams_outlive_runners.py`, `test_a_printed_stream_is_finished_by_a_gateway_that_was_only_paused`.
- **Cost:** A park at a cut stream comes 3 s later, or up to 63 s if its gateway stays silent. The script is restarted, which it was not at 86da5a3f.
