# A `pure=True` function's value had a stale reading of the monotonic clock

- **Found by:** A model that tried what the journal admits
- **How it showed:** The value was older than a reading that the script took just before the call.
- **Cause:** The seal lets that clock through for Python's locks. The walk keeps it out of unmarked work only.
- **Fix:** The clock's stand-ins end a sealed process, and the script computes the value itself.
- **Test:** `tests/script/test_adoption.py`: `test_an_input_that_the_kernel_does_not_see_is_refused`.
- **Cost:** Pure work that times itself is no longer done in advance.
