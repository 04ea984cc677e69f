# An adopted script went on in a session that had died

- **Found by:** A model that ran streams, MCP and agent frameworks under faults
- **How it showed:** A gateway was killed while it held an MCP session's SSE stream. The script's next message got a 404, and the run finished with that error as its result.
- **Cause:** The new gateway waited for word of the stream, which is a side effect, and meanwhile sent the script's other calls.
- **Fix:** No new call starts until it is known whether a side effect's unfinished stream was cut. If it was, the run parks.
- **Test:** `tests/session/test_saving.py`: `test_no_call_starts_while_a_side_effects_stream_may_be_cut`.
- **Cost:** The script's other calls wait with that stream, for 3 s if the gateway is dead and a minute if it is silent.
