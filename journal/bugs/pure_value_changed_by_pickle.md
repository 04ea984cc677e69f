# A pure function's value was changed by its copy

- **Found by:** A model that tested early calls
- **How it showed:** An error's text was doubled, and `numpy.nan` was another NaN.
- **Cause:** A marked function's value went through plain `pickle`.
- **Fix:** The user's objects are copied field by field. Errors and NaN are refused, but for `numpy.nan`, which goes by name. A closed tool's NaN is refused too. See [marked work](../marked-work.md).
- **Test:** `tests/script/test_adoption.py`: copy may differ, and NaN.
- **Cost:** The script computes such values itself.
