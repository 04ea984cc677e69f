# A restore made the waiting rows of a batch fail

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The runs of a deleted batch with the same name came back under the ids that those rows needed.
- **Cause:** Every deleted run in the backup was added.
- **Fix:** None is added whose batch's name is in use, or whose id an unfinished batch needs.
- **Test:** `tests/cluster/test_restore_sources.py`.
- **Cost:** None.
