# A lookup overtook a driver's unrecorded write

- **Found by:** A model that tested the connectors
- **How it showed:** With no crash, a count came from before an insert in a psycopg pipeline, a prepared statement of pg8000's, or
  a psycopg2 cursor whose class calls its base by name.
- **Cause:** Outside a tool, such a call was noted for the fence but counted as no write.
- **Fix:** Every unrecorded call of a driver counts as a write, for as long as it lasts. A cursor's own method that has passed no
  hook counts when it returns.
- **Test:** `tests/early/test_stale_lookups.py`: a driver's unrecorded call.
- **Cost:** Lookups do not overlap such calls.
