# One changed byte in the archive dropped every later run

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The restore replaced a healthy store, and reported success.
- **Cause:** PostgreSQL takes the first bad record for the end of the log.
- **Fix:** The log's last records are found from the other side, and a replay that stops before them is refused. The archive node checks its chain at its start and every six hours, and begins another if it is damaged. See [what a restore proves](../what-a-restore-proves.md).
- **Test:** `tests/cluster/test_restore_sources.py`.
- **Cost:** None.
