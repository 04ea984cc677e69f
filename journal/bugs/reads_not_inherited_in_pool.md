# A pool inside a tool did not inherit its `reads`

- **Found by:** A model that tested early calls
- **How it showed:** Its lookups were answered from before the script's write.
- **Cause:** Only a tool on the same thread passed its `reads` on.
- **Fix:** One function gives what a call inherits from all the tools that its thread works for. The shadow does the same. See [unknown means stale](../unknown-means-stale.md).
- **Test:** `tests/early/test_stale_lookups.py`: a pool in a tool that names its reads.
- **Cost:** None.
