# A lookup in a new task was answered from before its parent's wait

- **Found by:** A model that attacked the fixes to early calls.
- **How it showed:** After `await queue.get()`, a `gather` of marked GETs gave answers that were up to 5.4 s older than the
  event.
- **Cause:** Each task's request had a watch of its own, which had seen no wait.
- **Fix:** Tasks and the threads that make their requests share the watch of their loop's thread. Its report goes before any
  of their requests.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured.
