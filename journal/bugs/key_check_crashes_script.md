# Working out a key ran the script's own objects

- **Found by:** A model that tested the shadow.
- **How it showed:** The script ended with their error.
- **Cause:** `hasattr`, `getattr` and `.values()` ran user code, and few errors were caught.
- **Fix:** Members are read without it, and any error means that the script computes.
- **Test:** `tests/script/test_adoption.py`.
- **Cost:** None measured by itself.
