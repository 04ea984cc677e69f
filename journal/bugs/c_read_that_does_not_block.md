# A read by C code that does not block is no wait

- **Found by:** The model that mended reads of pipes
- **How it showed:** A lookup predated the word that C code took from a pipe.
- **Cause:** Such a read raises no event, and the thread keeps its core.
- **Fix:** Once C code that names a way to wait is loaded, any rise in the kernel's count of the thread's reads between two calls is a wait. The kernel does not count `recv`, `select` or `poll`. So lookups run in order once a library with no adapter names one of the first two, or `ctypes` has fetched any. **Still open** for a library that names only `poll` or `read`. All eight Rust extensions that were looked at name `poll`, and nearly all libraries name `read`, so that would end all overlap of lookups. Only a tracer on every live run would see those calls.
- **Test:** `tests/early/test_native_code.py`, where a library's `poll` is marked as expected to fail.
- **Cost:** In such a script, a lookup that follows any read of a file is sent again.
