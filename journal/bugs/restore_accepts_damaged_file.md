# A damaged backup restored with exit code 0

- **Found by:** A model that tested the operator's tools.
- **How it showed:** One flipped bit lost a table's rows.
- **Cause:** A dump's table of contents has no checksum.
- **Fix:** A trailer holds a SHA-256 and a check of the secret. An older backup must have rows for each table.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** Backup format 2.
