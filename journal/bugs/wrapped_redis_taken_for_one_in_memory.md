# A real Redis behind a wrapped connection is taken for one in memory

- **Found by:** A model that tried to break the latest fixes
- **How it showed:** A connection class passed `_connect` and `read_response` on to the library's. A resume parked at its socket, where it had gone on before the fix of [redis_in_memory_is_empty_after_resume](redis_in_memory_is_empty_after_resume.md).
- **Cause:** That fix records no command of a class that has its own code for both methods.
- **Fix:** None.
- **Test:** `tests/script/test_unseen_sessions.py`, an expected failure
- **Cost:** None.
