# A restore of a foreign dump deleted every run

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The restore failed, and the store was empty.
- **Cause:** pg_restore's own COMMIT around large objects committed the DROP.
- **Fix:** The file is read to its end first, must have a store's tables, and only that schema is restored.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** The file is read three times.
