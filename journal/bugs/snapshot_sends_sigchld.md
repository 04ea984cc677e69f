# The runtime's children sent the script SIGCHLD

- **Found by:** A model that tested the shadow.
- **How it showed:** A script took its worker for dead.
- **Cause:** The snapshot's go-between and a relay's heir are children for a moment. Declining snapshots did not help,
  because of the heir.
- **Fix:** `forks.Unheard` sets the default action meanwhile, and signals afterwards only if a child of the script's has
  ended.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** None measured by itself.
