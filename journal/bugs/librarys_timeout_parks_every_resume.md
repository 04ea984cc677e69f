# A library's timeout did not go off on replay

- **Found by:** A model that ran streams, MCP and agent frameworks under faults
- **How it showed:** An MCP call timed out after 5 s. On the resume it got the late answer instead, and the run parked at its output. Pydantic AI's tool timeouts parked with nothing to settle.
- **Cause:** Only the script's own timers had a place in the recorded order.
- **Fix:** A timeout of half a second or more that a library sets in a task is recorded when it goes off, and replay waits for it. One that is not on record is not held back, so earlier records replay as before.
- **On threads:** An installed library's timed wait on a future, event, queue, condition or thread is recorded in the same way. Only those that ran out are numbered, since LangGraph's count of waits depends on which jobs end together.
- **Test:** `tests/transport/test_feeds_and_tasks.py`: `test_a_librarys_timeout_goes_off_again_on_replay`.
- **Cost:** Replay waits such a timeout out again. The trail has a new name for these waits, in the same format.
