# A pure function's arrays no longer shared memory

- **Found by:** A model that tested the core.
- **How it showed:** A `pure=True` function returned an array and a view of it. A write to one did not show in the other. A list from
  a `functools.cache` helper was not the cached one either.
- **Cause:** A pickle gives each array its own memory, and names a cached function without its cache or what it reads.
- **Fix:** A value is refused if the addresses of two of its arrays overlap, and so is a call that can reach a cache of the script's.
- **Test:** `tests/script/test_adoption.py`.
- **Cost:** The script computes such calls itself, also for two columns of one matrix.
