# No gateway started on a PostgreSQL that publishes all tables

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The log said again and again that `version` has no replica identity.
- **Cause:** That table has no key, and each start updates it.
- **Fix:** If it is published, the start first gives it a full replica identity.
- **Test:** `tests/protocol/test_migrations.py`.
- **Cost:** One more look at the catalog when a gateway starts.
