# A pure function's writes to a file and a log were lost

- **Found by:** A model that tested the shadow.
- **How it showed:** A report lacked its lines.
- **Cause:** What could not be pickled was taken for a constant, and log levels were those of the pass's end.
- **Fix:** A function that can reach such a thing, or logs at any level, is computed by the script.
- **Test:** `tests/script/test_adoption.py`.
- **Cost:** None measured by itself.
