# After a restore, a reused id gave the older run's answer

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A submit that repeated a lost run exited with 0 and the output of the run that had had its id
  before.
- **Cause:** Lost runs were known by id alone, and the restored store had that id.
- **Fix:** They are known by id and base, and an older run under such an id is parked.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** None.
