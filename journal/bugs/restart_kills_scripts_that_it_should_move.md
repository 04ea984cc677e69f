# `cluster restart` killed the scripts that it should have moved

- **Found by:** A model that tested the operator's tools.
- **How it showed:** At its timeout a command was cut in half, and the run parked.
- **Cause:** The runner got SIGKILL, and never the SIGTERM on which it moves scripts.
- **Fix:** `restart` and `remove` send that at the timeout, and kill only 30 to 90 s later.
- **Test:** `tests/cluster/test_operation.py`.
- **Cost:** A script that cannot move holds the command up for that long, and is then killed as before.
