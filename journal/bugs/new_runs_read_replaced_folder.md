# New runs read a folder that had been replaced

- **Found by:** A model that tested teams
- **How it showed:** They got old prices, and all failed once the old folder was deleted.
- **Cause:** The mounts were made once, with the warm interpreter.
- **Fix:** The view and its interpreters are made anew when any path in it has another inode.
- **Test:** `tests/runner/test_enclosures.py`: test_each_run_sees_the_listed_folders_as_they_are_now_and_no_key_of_the_runners.
- **Cost:** A `stat` of each listed path as a run starts.
