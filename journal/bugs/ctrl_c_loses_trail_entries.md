# Ctrl-C could leave a record that no resume could read

- **Found by:** A model that stopped ordinary scripts at random times
- **How it showed:** Once in 300 stops, every resume died of a `KeyError`.
- **Cause:** The exception came after the writer had taken its pending entries, and before it had written them. Later
  entries named a step that was missing.
- **Fix:** A stop's handler waits until the writer returns, as it does for work on files.
- **Test:** `tests/script/test_files_proof.py`: test_ctrl_c_as_the_trail_is_written_loses_no_entry.
- **Cost:** None measured.
