# Writes to an open file that had been moved were lost on a cluster

- **Found by:** A model that tested resuming
- **How it showed:** The shared file lacked the later rows.
- **Cause:** One file had a rebuilt name and a lasting one.
- **Fix:** Replay parks before it ties the two.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_cluster_run_parks_before_it_loses_or_repeats_a_shared_files_lines.
- **Cost:** Such scripts need an operator after a runner's death.
