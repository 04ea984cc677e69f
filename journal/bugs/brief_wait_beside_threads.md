# A brief wait in C was missed beside threads

- **Found by:** A model that tested early calls
- **How it showed:** A lookup predated a `usleep`.
- **Cause:** Threads, imports and the disk also take a thread's core, and then no wait was counted.
- **Fix:** It is counted if the script has C code that names a way to wait. See [unknown means stale](../unknown-means-stale.md).
- **Test:** `tests/early/test_native_code.py`: beside another thread.
- **Cost:** Such a script's lookups mostly run in order beside threads.
