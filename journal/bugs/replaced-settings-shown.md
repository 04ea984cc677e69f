# Running scripts could read a `cluster.toml` that had been replaced

- **Found by:** The developers, as a known issue.
- **How it showed:** After `add-runners`, a script that was already running read the secret.
- **Cause:** Linux drops the mounts on a file, in other namespaces, when a rename replaces it.
- **Fix:** A folder that `cluster up` or `init` made, and that has nothing else in it, is covered whole, with `data`, `logs` and `run` mounted back. Any other folder stays exposed: scripts may use it, as when it is their user's home, and a cover would hide new files. Writing the file in place was rejected, since a crash could then lose the secret, and editors would still rename.
- **Test:** `tests/cluster/test_secrets.py`.
- **Cost:** Five more mounts for each script. A script cannot make a file directly in such a folder.
