# A warm import silenced an SDK's loggers

- **Found by:** A model that tested as a user.
- **How it showed:** A log file was empty.
- **Cause:** `dictConfig` disables the loggers that exist.
- **Fix:** No import is made early after code that may configure logging or warnings, or patch a standard module.
- **Test:** `tests/runner/test_imports.py`.
- **Cost:** Such scripts import for themselves.
