# One unreadable sector under the primary stopped every run

- **Found by:** A model that tested the store's disks.
- **How it showed:** No run started at the gateway that had met it, and there was no failover.
- **Cause:** An I/O error counted as a passing fault, so the statement kept its lane and reported nothing.
- **Fix:** It counts as damage, as does any other failure to read a table's file, also while a gateway looks for the primary.
- **Test:** `tests/cluster/test_bad_disks.py`.
- **Cost:** None.
