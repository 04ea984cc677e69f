# C code made a consumed file again

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The order was in the outbox again.
- **Cause:** Nothing was put back for a path that had been missing.
- **Fix:** A local run removes it again. On a cluster this is still open.
- **Test:** `tests/script/test_files_proof.py`: test_a_file_of_c_codes_that_was_taken_away_is_not_left_again.
- **Cost:** None measured by itself.
