# The replay of an `async` script sent its telemetry again

- **Found by:** A model that ran streams, MCP and agent frameworks under faults
- **How it showed:** After a kill, the collector had the events 0, 1, 0, 1, 2, 3.
- **Cause:** Exports were dropped only while the main thread had recorded steps left, and an `async` script has none.
- **Fix:** `Steps.drops_telemetry` counts the steps of tasks and threads too, for HTTP exports, log servers and Datadog's traces. What follows the last recorded call is still sent again, as on the main thread.
- **Test:** `tests/transport/test_feeds_and_tasks.py`: `test_the_replay_of_a_task_sends_no_telemetry`.
- **Cost:** None.
