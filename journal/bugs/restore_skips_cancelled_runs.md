# A restore did not park cancelled or failed runs

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A resume repeated a payment with no warning.
- **Cause:** Only three states were parked.
- **Fix:** All but finished runs are.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** None.
