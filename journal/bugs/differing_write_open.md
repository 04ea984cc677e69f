# A file open for reading too was not compared

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The run went on with another key than its file had.
- **Cause:** Such handles were left out.
- **Fix:** The exemption is gone.
- **Test:** `tests/script/test_files_proof.py`: test_a_replay_that_changes_files_in_another_way_parks.
- **Cost:** Each file that is written whole is read back once.
