# A rollback brought a consumed file back

- **Found by:** A model that tested resuming
- **How it showed:** A delivered message was in the outbox again.
- **Cause:** A missing file was restored whenever it had gone.
- **Fix:** If its folder changed over 5 s after the crash, the run parks.
- **Test:** `tests/script/test_files_proof.py`: test_what_was_done_long_after_the_crash_is_not_rolled_back.
- **Cost:** None measured by itself.
