# C code appended again with `O_NOCTTY`

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The line came twice.
- **Cause:** That flag marked the runtime's own opens.
- **Fix:** They have a bit that Linux does not define.
- **Test:** `tests/script/test_files_proof.py`: test_c_code_that_would_repeat_or_misread_a_change_parks_the_run.
- **Cost:** None measured by itself.
