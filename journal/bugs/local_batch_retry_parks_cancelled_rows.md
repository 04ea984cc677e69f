# A local batch resumed cancelled rows with new code

- **Found by:** A model that tested the operator's tools
- **How it showed:** After `retry --batch --script`, they parked.
- **Cause:** Only a cluster's cancelled rows were chosen for a retry.
- **Fix:** Both places choose alike. At first that failed for a row whose earlier run had been deleted, which now retries its own.
- **Test:** `tests/client/test_local_commands.py`.
- **Cost:** None.
