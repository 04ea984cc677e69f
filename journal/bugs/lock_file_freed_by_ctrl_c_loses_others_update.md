# A lock file that Ctrl-C had freed lost another's update

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** Another process took the lock and updated the file. The resume overwrote that.
- **Cause:** The resume brought the lock back, and only `flock` and `lockf` counted as locks.
- **Fix:** If a resume brings back an empty folder or an exclusively made file, it parks if what was read since its making has changed.
- **Test:** `tests/reproductions/local/lock_file_freed_by_ctrl_c_loses_others_update.py`.
- **Cost:** None measured.
