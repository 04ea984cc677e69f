# A sleep or a timeout from numpy raised `TypeError`

- **Found by:** A model that attacked the latest fixes
- **How it showed:** `time.sleep(numpy.float64(0.1))` after a lookup ended the script, as did such a timeout for an HTTP client.
- **Cause:** Messages took only exact built-in types.
- **Fix:** A subclass of `float`, `int`, `str` or `bytes` is packed as its plain value.
- **Test:** `tests/early/test_other_types.py`.
- **Cost:** None for other values.
