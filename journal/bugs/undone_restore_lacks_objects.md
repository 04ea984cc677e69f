# Undoing a restore did not bring back the bucket's objects

- **Found by:** A model that read the operator's commands
- **How it showed:** The restored store deleted a sealed run. After the undo, that run was listed and could not be read.
- **Cause:** The file of the replaced store had only the objects' names.
- **Fix:** It has the objects, as any backup does.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** A restore reads the bucket once more, and needs room for all of it.
