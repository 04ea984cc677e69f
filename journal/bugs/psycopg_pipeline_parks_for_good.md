# A psycopg pipeline parked every resume

- **Found by:** A model that tested the connectors
- **How it showed:** Settling repeated its statements, and LangGraph's `PostgresSaver` could not go on at all.
- **Cause:** Its results come apart from its statements, and were not recorded.
- **Fix:** Each statement is a step, and a sync or a fetch brings the results. The live run still uses a real pipeline. `PostgresSaver` then matched plain Python through kills and Ctrl-C at each of six model calls. A connection's `cancel()` passes the fence too.
- **Test:** `tests/script/test_database_redo.py`.
- **Cost:** A step for each statement, and a saved intent for each sync. A run whose pipelines an earlier release left unrecorded parks as before.
