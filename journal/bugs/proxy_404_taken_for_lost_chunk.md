# A proxy's 404 counted as a lost object

- **Found by:** A model that tested outside servers and libraries.
- **How it showed:** A resume parked during a short outage.
- **Cause:** Any 404 was believed.
- **Fix:** Only `NoSuchKey` is. All else is an outage.
- **Test:** `tests/cluster/test_bucket_client.py`.
- **Cost:** None.
