# A script's stamp was taken for a marker of a crash

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** First-time setup was left out.
- **Cause:** Any branch that only slept after a small write counted.
- **Fix:** It counts only if the `if` itself does the one look, and has no other effect.
- **Test:** `tests/script/test_files_proof.py`: test_a_stamp_is_no_marker_if_the_script_remembers_that_it_was_missing.
- **Cost:** None measured by itself.
