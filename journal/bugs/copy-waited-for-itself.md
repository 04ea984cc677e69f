# A COPY waited for itself

- **Found by:** A model that attacked the fixes to drivers
- **How it showed:** Inside `with cursor.copy(...)`, reading a named cursor's fetched rows on the same connection hung, with no crash.
- **Cause:** A regression. Calls were made to wait for a COPY under way, and only the thread that ends it was let through.
- **Fix:** So is the thread that began it.
- **Test:** `tests/script/test_databases.py`: a copy takes rows that its own connection has fetched.
- **Cost:** None.
