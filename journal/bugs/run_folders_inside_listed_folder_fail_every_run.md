# Run folders inside a listed folder failed every run

- **Found by:** A model that tested teams
- **How it showed:** Each run's reason blamed memory.
- **Cause:** The run's folder could not be attached inside a read-only cover.
- **Fix:** The inner walls cover that folder anew.
- **Test:** `tests/runner/test_enclosures.py`: test_each_run_sees_the_listed_folders_as_they_are_now_and_no_key_of_the_runners.
- **Cost:** None measured.
