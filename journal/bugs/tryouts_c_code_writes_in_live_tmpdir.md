# A tryout's C code writes in the live script's temporary folder

- **Found by:** A model that read the code
- **How it showed:** It was not seen in a run.
- **Cause:** The top of `$TMPDIR` counted as private, though two runners on one machine share it.
- **Fix:** In a tryout it counts as shared, so the tryout ends there.
- **Test:** `tests/script/test_files_of_c_code.py`, of the rule alone.
- **Cost:** None measured.
