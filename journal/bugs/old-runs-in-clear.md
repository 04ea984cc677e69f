# What a cluster stored before 0.3.0 stayed in clear

- **Found by:** The developers, as a known issue.
- **How it showed:** Records, arguments and endings of older runs could be read in the store and in every later backup.
- **Cause:** Only folders were encrypted at the upgrade.
- **Fix:** One gateway rewrites each such run once encryption has begun. Each write names the content that it replaces, and a run whose environment does not open under the gateway's secret is left alone. Earlier backups, and the disks' free space and logs, keep what they had.
- **Test:** `tests/cluster/test_upgrade.py`.
- **Cost:** The older runs are written once more, at a third of one connection's pace, and take up to twice their room until vacuum. Each gateway's start reads the list of runs once.
