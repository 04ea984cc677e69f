# C code appended again to a file called `-journal` or `.py`

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The line came twice.
- **Cause:** Those endings were exempt.
- **Fix:** Only reads of code are, and companions of a database that exists.
- **Test:** `tests/script/test_files_proof.py`: test_c_code_that_would_repeat_or_misread_a_change_parks_the_run.
- **Cost:** None measured by itself.
