# A tool's `itertools` result shows a warning

- **Found by:** The tests, run on Python 3.12
- **How it showed:** A script with warnings on printed a `DeprecationWarning` of the runtime's.
- **Cause:** The result was pickled.
- **Fix:** It is not saved on those versions.
- **Test:** `tests/script/test_unnoticed.py` on 3.12.
- **Cost:** None measured.
