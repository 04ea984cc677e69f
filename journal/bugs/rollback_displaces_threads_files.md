# A rollback displaced what another thread had just written

- **Found by:** The model that fixed these bugs, with random scripts that a timer stops
- **How it showed:** It showed in the record of a run that parked for it.
- **Cause:** Changes of the resumed attempt itself looked like the command's.
- **Fix:** They are spared.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_rollback_spares_what_another_thread_has_done_since_the_resume_began.
- **Cost:** None measured by itself.
