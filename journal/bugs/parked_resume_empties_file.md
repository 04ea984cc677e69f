# A resume that parked had emptied the result file

- **Found by:** A model that tested resuming
- **How it showed:** The file was empty by the time of the park.
- **Cause:** A handle that replay closed too early was published.
- **Fix:** Nothing is published while replay is behind.
- **Test:** `tests/script/test_files_proof.py`: test_a_replay_that_goes_astray_leaves_an_open_file_as_it_was.
- **Cost:** None measured by itself.
