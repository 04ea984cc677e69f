# A background job's files were missing after a cluster resume

- **Found by:** A model that wrote scripts for faults
- **How it showed:** The script reported a failed build.
- **Cause:** Snapshots were applied only at the first new call.
- **Fix:** They are applied before the first look or change that is not in the record.
- **Test:** `tests/script/test_files_proof.py`:
  test_what_a_background_process_left_after_the_last_call_is_there_on_a_resume.
- **Cost:** None measured by itself.
