# The stricter checks parked ordinary scripts

- **Found by:** A model that attacked these fixes
- **How it showed:** An autosave thread, a log line with a thread id, a deleted partial result and a status row each
  parked a resume.
- **Cause:** Their exemptions had been removed with nothing in their place.
- **Fix:** A thread's superseded saves are not compared, addresses are masked in appends, a missing new file is no
  obstacle, and commits are taken back.
- **Test:** `tests/script/test_files_proof.py`: test_a_thread_may_save_another_snapshot_of_its_data_on_replay,
  test_a_line_may_have_an_address_or_the_id_of_a_thread and test_a_partial_result_may_be_deleted_before_the_resume.
- **Cost:** None measured by itself.
