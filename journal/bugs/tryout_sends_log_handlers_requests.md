# A tryout sent a log handler's requests

- **Found by:** A model that ran streams, MCP and agent frameworks under faults
- **How it showed:** A script logged 20 alerts through a `QueueListener` and an `HTTPHandler`. After SIGTERM to its runner, six arrived twice.
- **Cause:** The handler sends once its note is saved, and a tryout is told that its notes are, though they are dropped.
- **Fix:** A tryout sends no log record and no telemetry.
- **Test:** `tests/faults/test_relief.py`: `test_a_tryout_sends_no_log_record`.
- **Cost:** None.
