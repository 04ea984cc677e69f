# A rollback lost rows of a database in WAL mode

- **Found by:** A model that tested resuming
- **How it showed:** Rows committed between an idempotent tool's commands were gone.
- **Cause:** An old `-shm` file was written over the one that replay's connection had open.
- **Fix:** A rollback changes no file that the process has open.
- **Test:** `tests/script/test_files_proof.py`: test_a_command_that_was_cut_short_runs_again_as_it_did.
- **Cost:** None measured by itself.
