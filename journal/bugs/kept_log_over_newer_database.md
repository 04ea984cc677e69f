# `files --into` laid a kept `-wal` over a newer database

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Rows that the user had committed since the submit were gone.
- **Cause:** A run that ends with its database open changes only the log, so only the log was kept, and nothing checked
  the database.
- **Fix:** A database is kept along with its log, and so is checked like any file. A log that comes without one is
  refused where there is one.
- **Test:** `tests/client/test_kept_files.py`.
- **Cost:** The database is stored though it is unchanged.
