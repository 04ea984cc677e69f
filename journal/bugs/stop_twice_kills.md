# A second `cluster stop` killed a draining runner

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A side effect was cut off.
- **Cause:** Each command sent SIGTERM, and a second means "now".
- **Fix:** The first notes which process it has asked.
- **Test:** `tests/cluster/test_overlaps.py`.
- **Cost:** None.
