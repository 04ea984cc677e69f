# A restore did not park a run that had passed its limit

- **Found by:** A model that attacked this release's fixes.
- **How it showed:** A repeated submit with a higher limit paid twice.
- **Cause:** Such a run is `finished`, and can now be continued.
- **Fix:** A restore, and a gateway that sees the store go back, count it as unfinished.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** None.
