# A script could read the cluster's secret under a runner that is not root

- **Found by:** The README admitted it.
- **How it showed:** A script opened `cluster.toml`, in the documented deployment.
- **Cause:** Only a runner with CAP_SYS_ADMIN could make the mount namespace that hides the file. A package's build was
  never hidden from it.
- **Fix:** Other runners make a user namespace first, and drop its capabilities. That also shuts `/proc/PID/root` and
  the memory of the nodes. Landlock was weighed and dropped: it can only allow, so no new file in a folder above the
  secret, such as `$HOME` or `/tmp`, could have been read. A file that root alone can read would mend the guide, but not
  `cluster up`. A file that is replaced loses its cover in running scripts, which stays open.
- **Test:** `tests/cluster/test_secrets.py`, and by hand as another user, with and without the capability.
- **Cost:** Setuid programs fail in such scripts, and other users show as `nobody`. ssh refuses included settings that
  seem to be nobody's, so it gets copies.
