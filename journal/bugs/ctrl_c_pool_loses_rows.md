# After Ctrl-C in a pool, later rows were never committed

- **Found by:** A model that tested resuming
- **How it showed:** The resume exited with 0 without them.
- **Cause:** The clean-up's commit had the key of the resume's last one, which was left out.
- **Fix:** That note is forgotten, and a commit is never left out while the real connection has a transaction.
- **Test:** `tests/script/test_files_proof.py`: test_a_script_that_ctrl_c_has_stopped_ends_as_one_plain_run.
- **Cost:** None measured by itself.
