# Content was not compared if the process id's digits were in it

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The run went on with a key that the file lacked.
- **Cause:** Any such digits excused all of the content.
- **Fix:** The id is replaced, as a whole number, and the rest is compared.
- **Test:** `tests/script/test_files_proof.py`: test_a_replay_that_changes_files_in_another_way_parks.
- **Cost:** None measured by itself.
