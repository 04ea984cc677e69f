# A library's timeout did not go off on replay

- **Found by:** A model that ran streams, MCP and agent frameworks under faults
- **How it showed:** An MCP call timed out after 5 s. On the resume it got the late answer instead, and the run parked at its output. Pydantic AI's tool timeouts parked with nothing to settle.
- **Cause:** Only the script's own timers had a place in the recorded order.
- **Fix:** A timeout of half a second or more that a library sets in a task is recorded when it goes off, and replay waits for it. One that is not on record is not held back, so earlier records replay as before.
- **Still open:** A library's timed wait on a thread, such as LangGraph's `step_timeout` under `invoke`, is not recorded. If nothing had shown yet, the resumed script goes on as if there had been no timeout. There was no time to try a fix.
- **Test:** `tests/transport/test_feeds_and_tasks.py`: `test_a_librarys_timeout_goes_off_again_on_replay`, whose case for threads is expected to fail.
- **Cost:** Replay waits such a timeout out again. The trail has a new name for these waits, in the same format.
