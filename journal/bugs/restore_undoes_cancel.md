# A restore turned cancelled runs into parked ones

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The guide's `settle --not-done` then made a payment that had been cancelled.
- **Cause:** The state and ending of every run but the finished ones were overwritten.
- **Fix:** Only active and parked runs are parked. The others keep their state, and park if they are ever resumed. A cancelled batch stays cancelled.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** None.
