# A lost id ran again while the gateway that knew it was down

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After an existing PostgreSQL came back from a snapshot, a repeated submit paid twice.
- **Cause:** Only `restore` made gateways wait for each other's lists of ids.
- **Fix:** So does a gateway that finds that the store has gone back.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** Submits are then refused until every gateway has started once.
