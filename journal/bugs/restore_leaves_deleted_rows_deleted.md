# A restore left out the deleted runs of a batch

- **Found by:** A model that read the journal's admitted faults
- **How it showed:** After `delete b.1` and a restore from the file and the archive, row 1 was still `deleted`.
- **Cause:** Runs were copied from the file only if their batch was gone.
- **Fix:** A deleted row of the same batch gets back its run, its input and its state.
- **Test:** `tests/cluster/test_archive.py`.
- **Cost:** None.
