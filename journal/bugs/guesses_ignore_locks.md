# Guesses went past a lock or a `with` on a semaphore

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** Five lookups that threads made under one lock reached the server together.
- **Cause:** The shadow stepped over `with` on a lock, and counted no throttle.
- **Fix:** A lock that is held is a throttle, as a semaphore is.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** Lookups to a host go in order if any is made under a lock.
