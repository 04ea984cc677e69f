# A Redis set replayed in another order

- **Found by:** A model that tested the connectors
- **How it showed:** A loop over `SMEMBERS` could never be resumed.
- **Cause:** A set that is built again in its own order can have another.
- **Fix:** The live script gets such a copy too.
- **Test:** `tests/script/test_clients.py`: a set has the same order on replay.
- **Cost:** None measured.
