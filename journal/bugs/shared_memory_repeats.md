# Shared memory was changed again

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** A counter went up twice.
- **Cause:** A write through a mapping need not change the file's time.
- **Fix:** Opening an older block for writing parks a replay.
- **Test:** `tests/script/test_files_proof.py`: test_shared_memory_is_not_changed_again.
- **Cost:** None measured by itself.
