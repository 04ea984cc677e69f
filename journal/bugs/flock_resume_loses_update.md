# An update was lost while a crash had let a lock go

- **Found by:** A model that tested resuming
- **How it showed:** The resume wrote over another process's increment.
- **Cause:** What had been read under the lock was not checked again.
- **Fix:** A change to such a file since the crash parks the run.
- **Test:** `tests/script/test_files_proof.py`:
  test_what_was_read_under_a_lock_is_checked_once_a_crash_has_let_the_lock_go.
- **Cost:** None measured by itself.
