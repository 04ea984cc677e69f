# A read by C code that does not block is no wait

- **Found by:** The model that mended reads of pipes
- **How it showed:** A lookup predated the word that C code took from a pipe.
- **Cause:** Such a read raises no event, and the thread keeps its core.
- **Fix:** Once C code that names a way to wait is loaded, any rise in the kernel's count of the thread's reads between two calls is a wait. **Still open** for `poll` and `recv`, which the kernel does not count, and for an extension that names only `read`, as nearly all do. Only a tracer on every live run would see those.
- **Test:** `tests/early/test_native_code.py`, where `poll` is marked as expected to fail.
- **Cost:** In such a script, a lookup that follows any read of a file is sent again.
