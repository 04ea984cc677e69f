# `restore --chain` took another cluster's chain

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The store was replaced with runs that its secret could not read.
- **Cause:** Only a file's secret was checked.
- **Fix:** A chain's latest run must open under this secret, and a file and a chain must be of one store. See [what a restore proves](../what-a-restore-proves.md).
- **Test:** `tests/cluster/test_restore_sources.py`.
- **Cost:** None.
