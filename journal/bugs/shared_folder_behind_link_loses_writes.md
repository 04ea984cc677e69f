# A shared folder behind a link lost its writes

- **Found by:** A model that tested teams
- **How it showed:** The script's file was nowhere.
- **Cause:** Only the real path was shown.
- **Fix:** The links that lead there are shown too.
- **Test:** `tests/runner/test_enclosures.py`: test_each_run_sees_the_listed_folders_as_they_are_now_and_no_key_of_the_runners.
- **Cost:** None measured.
