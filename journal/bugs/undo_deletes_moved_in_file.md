# Taking a clean-up back deleted a file that had been moved in

- **Found by:** A model that tested resuming
- **How it showed:** The data was gone after the resume, with no message.
- **Cause:** Only the time was checked, and `mv` keeps it.
- **Fix:** A clean-up is taken back whole, and only if each file is exactly as it was left. Otherwise the run parks.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_clean_up_is_not_taken_back_once_anyone_has_touched_one_of_its_files.
- **Cost:** A clean-up's append to a file that others have added to now parks the resume.
