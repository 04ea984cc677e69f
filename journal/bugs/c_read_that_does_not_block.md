# A read by C code that does not block is no wait

- **Found by:** The model that mended reads of pipes
- **How it showed:** A lookup predated the word that C code took from a pipe.
- **Cause:** Such a read raises no event, and the thread keeps its core.
- **Fix:** Once C code that names a way to wait is loaded, any rise in the kernel's count of the thread's reads between two calls is a wait. The kernel does not count `recv`, `select` or `poll`. So lookups run in order once a library with no adapter names one of the first two, or `ctypes` has fetched any. A library that names only `poll` or `read` is now treated alike. That had been thought to end all overlap, but the usual packages are known and exempt: with openai or numpy loaded, six of six lookups still went early. **Still open** for such a wait inside a known package, as by pyarrow on a pipe. No test shows that.
- **Test:** `tests/early/test_native_code.py`.
- **Cost:** In such a script, a lookup that follows any read of a file is sent again. Lookups run in order beside an unknown library that names either call, even one that only computes.
