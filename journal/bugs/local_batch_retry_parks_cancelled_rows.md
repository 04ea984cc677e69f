# A local batch resumed cancelled rows with new code

- **Found by:** A model that tested the operator's tools
- **How it showed:** After `retry --batch --script`, they parked.
- **Cause:** Only a cluster's cancelled rows were chosen for a retry.
- **Fix:** Both places choose alike.
- **Test:** `tests/client/test_local_commands.py`.
- **Cost:** None.
