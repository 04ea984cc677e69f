# A resume dropped new text on standard error

- **Found by:** A model that tested the cluster; a model that tested as a new user
- **How it showed:** The final traceback never arrived.
- **Cause:** As many bytes were dropped as had been saved, whatever they were.
- **Fix:** Only lines that are saved are dropped. See [replayed output](../replayed-output.md).
- **Test:** `tests/runner/test_output.py`: test_standard_error_loses_no_new_line_and_repeats_no_old_one.
- **Cost:** The saved output goes to the runner with each resume.
