# A restore dropped other people's tables and views

- **Found by:** A model that tested the operator's tools.
- **How it showed:** On an existing PostgreSQL, a view over `runs` and a user's table in the schema were gone.
- **Cause:** The schema was dropped with all that depends on it.
- **Fix:** A restore refuses, and names them.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** None.
