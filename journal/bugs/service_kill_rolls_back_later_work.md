# A rollback undid later work if the sidecar had died too

- **Found by:** A model that tested resuming
- **How it showed:** Edits made long after a container was killed were moved aside.
- **Cause:** Only the sidecar noted the time of the crash, and with none every change counted as the command's.
- **Fix:** The sidecar touches a file every second. A change over 5 s after the last sign of life parks the run.
- **Test:** `tests/script/test_files_proof.py`: test_what_was_done_long_after_the_crash_is_not_rolled_back.
- **Cost:** One small write a second.
