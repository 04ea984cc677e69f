# Restoring an earlier release's backup left no way back

- **Found by:** A model that tested the operator's tools.
- **How it showed:** It advised leaving the file out, went on, and the archive followed it.
- **Cause:** Only a chain's end can be restored, and nothing kept the replaced store.
- **Fix:** That restore is refused while a chain has runs, and every restore saves what it replaces. See [what a restore proves](../what-a-restore-proves.md).
- **Test:** `tests/cluster/test_restore_sources.py`.
- **Cost:** One more dump of the store, and its room.
