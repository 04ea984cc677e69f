# Scripts could read a replaced cluster.toml in a folder with other uses

- **Found by:** A model that tested the hiding of the secret
- **How it showed:** After `cluster quota` had rewritten the file, a running script of no team read the secret.
- **Cause:** Only the file was covered there, and Linux drops the cover of a file that is replaced.
- **Fix:** The folder is always covered, unless `trust_scripts` says that scripts may read the secret.
- **Test:** `tests/cluster/test_secrets.py`: the secret stays hidden when its file is replaced.
- **Cost:** Scripts can add no file at the top of that folder, and see none that appears there while they run.
