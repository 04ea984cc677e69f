# A snapshot kept a lock that the script had given up

- **Found by:** A model that tested the shadow.
- **How it showed:** The script hung on its own lock.
- **Cause:** Any mapping of a file keeps its open file description, also a private one.
- **Fix:** Mappings of files that are open or locked are made anew, or copied.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** None measured by itself.
