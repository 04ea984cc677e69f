# `fetch-archive` could not reach a lost store's copy

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Once the rebuilt cluster had a run, the command gave only the new store.
- **Cause:** It took the copy that was uploaded last, and `restore` never looked in the bucket.
- **Fix:** `restore` compares the bucket's copies with the chains here. `fetch-archive` lists them if there are several. See [what a restore proves](../what-a-restore-proves.md).
- **Test:** `tests/cluster/test_archive_copy.py`.
- **Cost:** None.
