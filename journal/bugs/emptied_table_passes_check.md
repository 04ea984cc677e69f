# A replica with an emptied or missing table file passed its check

- **Found by:** A model that tested the operator's tools.
- **How it showed:** It served as a standby, and `backup` wrote a file from it that could not be restored, or had no
  kept files.
- **Cause:** The check took an empty file for a dropped table's. `sizes` counted only records.
- **Fix:** The catalog says which files have to be there. `sizes` also covers kept files and runs with no record yet,
  and a run's folder is looked for. A backup goes on to the next server if one fails.
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** One more row at each submit.
