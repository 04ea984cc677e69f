# An idempotent command's output was in its file twice

- **Found by:** A model that tested resuming
- **How it showed:** Both tries' rows were there.
- **Cause:** The rollback spared every open file, also the command's own output.
- **Fix:** Files that the command was given are rolled back.
- **Test:** `tests/script/test_files_proof.py`: test_a_command_that_was_cut_short_runs_again_as_it_did.
- **Cost:** None measured by itself.
