# A replayed error kept its callers' locals alive

- **Found by:** A model that attacked the fixes
- **How it showed:** After a replayed error of a driver's, a file that closes as its function returns was read back empty, and a
  dropped connection kept its lock.
- **Cause:** The frames of a rebuilt traceback came from code that had really failed, and so led back to the script's frames, in a
  cycle.
- **Fix:** They come from a generator that never runs.
- **Test:** `tests/script/test_databases.py`: a replayed error keeps no locals.
- **Cost:** None.
