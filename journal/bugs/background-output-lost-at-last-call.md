# A cluster resume with nothing new to do lost a background job's files

- **Found by:** A model that tested the operator's tools
- **How it showed:** The runner died in the script's last call. The run finished with 0 and kept no files.
- **Cause:** The job's snapshot was applied only before something new.
- **Fix:** It is applied at the script's end too.
- **Test:** `tests/script/test_files_proof.py`: test_it_is_kept_also_by_a_resume_that_has_nothing_new_to_do.
- **Cost:** Nothing.
