# A resume sends a log server's lines and Datadog's metrics again

- **Found by:** A model that read the code
- **How it showed:** `SysLogHandler` repeated the lines after the last call. With ddtrace and a loopback agent, a counter came twice.
- **Cause:** Those lines had no note, and nothing dropped the metrics of ddtrace's client on replay.
- **Fix:** Each line is noted before it is sent. Metrics are dropped up to the last call, like other telemetry. Exports after that call are still repeated.
- **Test:** `tests/script/test_modules_and_log_servers.py`.
- **Cost:** An entry in the record for each such line.
