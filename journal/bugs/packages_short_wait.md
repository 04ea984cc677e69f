# A package's wait, a lock or a poll object did not order lookups

- **Found by:** The project's own README admitted it, and had an expected failure for it.
- **How it showed:** A lookup after such a wait was from before it, unless the wait took 50 ms.
- **Cause:** Only the script's own calls of events, queues and the like counted.
- **Fix:** A package's call counts too, unless an HTTP client or an event loop lies between it and the script. A lock or
  semaphore counts if the main thread gets it from another thread, or gives up on it. Who held a lock is kept beside it,
  since a field would show in the digests of a tool's data and park a resume.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured.
