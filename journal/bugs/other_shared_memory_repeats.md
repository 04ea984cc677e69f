# Replay changed System V memory, or a mapping of an inherited descriptor, again

- **Found by:** The project's own README admitted it.
- **How it showed:** A counter in such memory went up twice.
- **Cause:** The tracer saw only `shm_open`, and plain writes to an inherited descriptor.
- **Fix:** It also stops `shmat` and a writable shared mapping of such a descriptor. A socket on standard input counts as
  inherited too.
- **Test:** `tests/script/test_fence.py`.
- **Cost:** None measured.
