# A module that the run has removed fails to import on replay

- **Found by:** A model that tested resumes of files and clients
- **How it showed:** A grader that imports each candidate and deletes it gave 0 points after a resume.
- **Cause:** The record said that it was found, but replay passed on the result of a new search.
- **Fix:** Replay parks if it cannot find a module that the run had found.
- **Test:** `tests/script/test_files_twice.py`.
- **Cost:** Such a script parks.
