# A resume repeated writes on a connection that an async prefetch tool had opened

- **Found by:** A model that tested the connectors
- **How it showed:** Every INSERT through asyncpg was made again, with exit code 0.
- **Cause:** A replayed tool call did not have the sockets that it left open tell of later sends.
- **Fix:** It does, so the resume parks at the first.
- **Test:** `tests/script/test_fence.py`: a replayed async tool.
- **Cost:** None.
