# A resume missed the entry that a blocking `XREAD` was waiting for

- **Found by:** A model that tested the clients
- **How it showed:** A script was killed in `XREAD BLOCK 0 STREAMS results $`. An entry came, and the resume waited for the one after it. A paused Python got the first.
- **Cause:** Every `XREAD` counted as safe to repeat, but `$` means the stream's end at the time of the call.
- **Fix:** Each `$` is replaced by its stream's last id, which is saved before the wait, so the repeat gets the entry and nothing parks. In a pipeline, or if the server refuses `XREVRANGE`, the repeat parks.
  To make the call a side effect would have parked every killed subscriber, and changed the steps of stored runs. An earlier release saved nothing of where its wait began, so that one is repeated as before.
- **Test:** `tests/script/test_redis_streams.py`.
- **Cost:** One `XREVRANGE` for each such stream, and one wait for the record, for each such call. Not timed.
