# A backup lacked finished runs

- **Found by:** A model that tested the operator's tools.
- **How it showed:** They were gone after a restore.
- **Cause:** It read any ready standby.
- **Fix:** It reads one that the primary says has replayed a barrier, or after 5 s the primary.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** A backup needs a primary that can commit.
