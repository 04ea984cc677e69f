# On a cluster, a file that one thread had consumed was made again by another

- **Found by:** A model that tested the core
- **How it showed:** Workers dropped files in a spool in the run's folder, and the main thread appended and removed
  them. After a runner's death, 7 of 50 runs had results twice.
- **Cause:** Replay made the changes again in the fresh folder, and the removal could come before the worker's rename.
- **Fix:** A change is left out if a later removal or replacement of that path has been made again already. Then 50 of
  50 were right, over 5 kills.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_file_that_was_consumed_stays_gone_if_replay_comes_to_its_removal_first.
- **Cost:** Nothing.
