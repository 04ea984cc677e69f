# Redis async watch of skipped tool

- **Found by:** A model that tested the connectors
- **How it showed:** If a tool made a `redis.asyncio` WATCH, a resume repeats the transaction that the script had committed. It exits with 0. `await pipeline.watch(...)` in a `@tool`, `execute` outside it, and a kill in a later model call. A kill between the two loses the watch, so a conflicting write is overwritten. A `select(2)` in a tool is lost too, so later writes go to database 0 (r_async_watch_lost and r_async_select in load/db3.txt).
- **Cause:** script/boundary/drivers/for_redis.py `_adapt_async` calls `port.unrecorded` but not `forbid_skip`, so the tool is skipped. The first attempt's `execute` was watching, and so left nothing in the record. On replay it is not, and is taken for a new call.
- **Fix:** A tool that uses a session with state of its own can be skipped only if that tool made the session's object.
- **Test:** `tests/reproductions/clients/redis_async_watch_of_skipped_tool.py`, and `tests/script/test_client_sessions.py`.
- **Cost:** Such a resume parks at the tool.
