# A temporary name that differs on replay parked the run

- **Found by:** A model that attacked the fixes for files
- **How it showed:** A save through `out.{id(x)}.tmp` parked. So did a run of 0.2.0 with its process id in a folder's name,
  or with a commit in `finally`.
- **Cause:** The new account excused only this attempt's ids, and format 2 has none.
- **Fix:** A new name may stand for one that the run renamed at that point, and its content is compared. Those two
  patterns of format 2 are excused.
- **Test:** `tests/script/test_files_proof.py`: test_the_process_id_may_differ_in_a_files_content_and_in_a_temporary_name.
  The records of 0.2.0 were checked with that release, and have no test here.
- **Cost:** None measured by itself.
