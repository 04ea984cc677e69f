# A backup replaced a link or a pipe, and wrote nothing to it

- **Found by:** A model that read the commands.
- **How it showed:** A backup to a link on another disk stayed on this one, and one to a pipe gave its reader nothing.
  Both exited with 0.
- **Cause:** The finished file is renamed over the path, whatever is there.
- **Fix:** A link is followed. Anything but an ordinary file is refused, and so is `cluster.toml`.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** None.
