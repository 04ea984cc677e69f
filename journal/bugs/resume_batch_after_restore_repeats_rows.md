# `resume --batch` ran rows again after a restore

- **Found by:** A model that read the known issues.
- **How it showed:** If the gateways' disks were lost too, nothing knew which rows had run since the backup.
- **Cause:** The stopped batch only warned of that.
- **Fix:** A gateway whose disk does not reach back to the restored mark, or that has left `cluster.toml`, puts every waiting row in doubt. Each parks as it starts.
- **Test:** `tests/cluster/test_archive.py`.
- **Cost:** After such a loss, every waiting row has to be settled.
