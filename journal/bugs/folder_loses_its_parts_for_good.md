# A large folder came back from the bucket without its parts

- **Found by:** A model that tested the store's disks.
- **How it showed:** After a delete beside a submit, every later run of it failed.
- **Cause:** Its head was put back with no look at its parts.
- **Fix:** One statement saves a head, and only if all its parts are in PostgreSQL. Uploads use it too.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** If the parts take over 3 s to come back, the client uploads the rest.
