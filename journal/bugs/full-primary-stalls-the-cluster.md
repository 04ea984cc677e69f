# A primary with a full disk stalled the whole cluster

- **Found by:** A model that tested the operator's tools, as a lead. Another reproduced it with each replica on its own tmpfs.
- **How it showed:** No run finished for as long as one disk was full, though both standbys had room.
- **Cause:** PostgreSQL ends only when it cannot write its log, and it writes that into files that it made earlier. So the primary lived on, and refused each row that made a table grow.
- **Fix:** A primary with under 1 MiB free stops, once both standbys have been ready and had room for about 5 s. The election is the one that follows a crash.
- **Test:** `tests/cluster/test_start_gate.py`, `tests/cluster/test_rules.py`. On a real full disk, the first run took 6 s and later ones under 1 s.
- **Cost:** One `statvfs` for each status.
