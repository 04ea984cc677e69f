# A script could read the cluster's secret

- **Found by:** The docs and the journal admitted it.
- **How it showed:** It opened cluster.toml.
- **Cause:** It shares the runner's user and mounts.
- **Fix:** A runner that can make a mount namespace covers the file. A user namespace or Landlock would need no
  privilege, but would take `sudo` from scripts, so it stays open for other runners.
- **Test:** `tests/cluster/test_secrets.py`.
- **Cost:** A namespace for each attempt. At first that kept other nodes' disks busy after they were unmounted, and the
  fault tests' power cuts failed. Scripts now let go of those mounts.
