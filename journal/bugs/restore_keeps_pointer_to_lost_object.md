# A restore left a run pointing at lost objects

- **Found by:** A model that tested the operator's tools.
- **How it showed:** It said that nothing was missing, though the run could not be read and the backup had all of it.
- **Cause:** The archive's row won, and nobody looked where it pointed.
- **Fix:** Every object that is named is read. A run or folder whose objects are lost takes the backup's form, and the rest are named. See [what a restore proves](../what-a-restore-proves.md).
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** A restore reads the bucket's objects once or twice.
