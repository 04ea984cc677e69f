# After a restore, a run is settled while its command runs on a silent runner

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A run was queued at the backup, and then began a command. Its runner was paused, and the file was restored. `settle --not-done` needed no `--force`, and both commands paid.
  With a backup from after the run's start, it was refused. A runner that was awake ended the script in time.
- **Cause:** `gateway/outcomes.py` knows a run's scripts only by its `PLACE` rows, which the restore has lost.
- **Fix:** Open, and not tried. It needs a list of runners, joined ones too, that outlasts a restore.
- **Test:** `tests/cluster/test_restored_places.py`. It is marked as expected to fail.
- **Cost:** None.
