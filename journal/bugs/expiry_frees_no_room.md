# One cancelled run kept the room of a whole volume

- **Found by:** A model that tested the store's disks.
- **How it showed:** With no bucket, expiry freed nothing.
- **Cause:** A volume goes only with its last object, and its partition was neither used again nor cut short.
- **Fix:** The rows that are left are moved to the front, and vacuum cuts off the rest. `CLUSTER` would lock out every reader and need spare room, and a copied table would look empty to older snapshots.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** One more connection at the leading gateway meanwhile. The index keeps its room.
