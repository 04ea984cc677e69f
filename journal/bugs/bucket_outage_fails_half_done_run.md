# A run that moved during an outage of the bucket failed

- **Found by:** A model that tested the store's disks.
- **How it showed:** It had paid, and was told to be submitted again.
- **Cause:** Its folder's parts had stayed in the bucket, and the gateway took the outage for a loss.
- **Fix:** Parts come back with their head, and a runner's request waits out an outage.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** None.
