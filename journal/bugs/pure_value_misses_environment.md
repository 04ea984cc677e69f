# A `pure=True` value came from a later environment, or lost raw output

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** It had the variable's value from the end of the pass. What it wrote by `os.write` or `sys.__stdout__`
  was missing.
- **Cause:** The key had only `TZ`, and only `sys.stdout` and `sys.stderr` were watched.
- **Fix:** The key has the environment if the function names it, and the worker watches its standard descriptors.
- **Test:** `tests/script/test_adoption.py`.
- **Cost:** None measured.
