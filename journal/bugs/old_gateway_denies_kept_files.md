# A gateway of 0.3.0 denied a run's kept files

- **Found by:** A model that tested the operator's tools.
- **How it showed:** During a rolling upgrade, `files --into` failed for files of over 8 MiB.
- **Cause:** Their later pieces were saved as packs while older gateways still served.
- **Fix:** They stay rows until no such gateway is left, by the rule that sealing uses.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** None.
