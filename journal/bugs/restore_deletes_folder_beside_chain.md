# A restore deleted the folder `restore` beside its chain

- **Found by:** A model that tested the operator's tools.
- **How it showed:** `restore --chain DIR/CHAIN` deleted `DIR/restore`, with the backup that it was restoring.
- **Cause:** The scratch server took that name for its disk, and cleared it first.
- **Fix:** Its disk is a new folder with a prefix of the product's, and [only such folders are cleared](../removing-only-our-own.md).
- **Test:** `tests/client/test_foreign_folders.py`.
- **Cost:** None.
