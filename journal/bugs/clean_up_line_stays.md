# A clean-up's line stayed in the middle of an open file

- **Found by:** The model that fixed these bugs, with random scripts that a timer stops
- **How it showed:** The file had two last lines.
- **Cause:** Bytes past the last mark that replay did not match were left as others'.
- **Fix:** Appends are counted. If all were the script's, the rest is cut off.
- **Test:** `tests/script/test_files_proof.py`: test_a_script_that_ctrl_c_has_stopped_ends_as_one_plain_run.
- **Cost:** A Python call for each flush of a file that is open for appending.
