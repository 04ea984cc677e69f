# A resume from another folder emptied that folder

- **Found by:** A model that tested resuming
- **How it showed:** The user's files were moved aside and the project's copied in, with exit code 0.
- **Cause:** Notes hold relative paths, and nothing compared the working folder with the record's.
- **Fix:** Such a resume parks, and a rollback is never made there.
- **Test:** `tests/script/test_files_proof.py`: test_a_resume_from_another_folder_parks_and_never_rolls_that_back.
- **Cost:** A run that has changed its folder has to be resumed from it, or settled.
