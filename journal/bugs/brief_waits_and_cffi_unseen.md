# A lookup overtook a wait on `epoll` or a `SimpleQueue`, or a write through cffi

- **Found by:** The project's own README admitted it, and had expected failures for it.
- **How it showed:** The lookup's answer was from before the wait or the write.
- **Cause:** Those two types are written in C, so their methods were not counted as waits. cffi raises no event as it finds a function.
- **Fix:** The script's own `epoll` objects count each `poll`, and its `SimpleQueue` each `get`. Lookups run in order once the script
  opens a library through cffi, or a package declares `connect` or `sendto` there. A module that cffi has compiled declares nothing
  as it runs, and stays unseen.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** Lost overlap of lookups in those scripts.
