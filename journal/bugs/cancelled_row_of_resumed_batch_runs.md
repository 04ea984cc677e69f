# A cancelled row of a resumed batch ran

- **Found by:** A model that tested the operator's tools
- **How it showed:** `cancel` of a row that `results` showed as queued exited with 0. The row then ran and paid.
- **Cause:** Such a row waits in its batch while its run is still cancelled, and `cancel` looked only at the run.
- **Fix:** `cancel` takes the row out of waiting first, on a cluster and locally. `show` of such a run still says `cancelled` until its turn.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** One more statement for each `cancel`.
