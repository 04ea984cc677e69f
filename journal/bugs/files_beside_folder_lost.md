# Files in `..` were lost when a runner died

- **Found by:** The model that fixed the operator's tools
- **How it showed:** It was found by reading.
- **Cause:** That folder is fresh in each attempt, but replay took it for a lasting one.
- **Fix:** It counts as the run's own.
- **Test:** `tests/script/test_files_proof.py`: test_files_beside_a_cluster_runs_folder_are_made_again.
- **Cost:** None measured by itself.
