# A gateway that had missed a rotation failed the others' runs

- **Found by:** A model that tested the operator's tools.
- **How it showed:** With an existing PostgreSQL it joined, and failed 10 of 12 queued runs.
- **Cause:** Only a managed store's password kept it out.
- **Fix:** Gateways note the keys that rotations have replaced. One whose newest key is among them does not start, or ends within 2 s.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** One read every 2 s at each gateway.
