# A database in a temporary folder parked a cluster's resume

- **Found by:** A model that attacked the fixes
- **How it showed:** A script used SQLite in a `TemporaryDirectory(dir=...)` outside its folder, and was killed after
  the block. The resume said that it had not come to a change.
- **Cause:** Replay makes such a folder again, and then took the database for one that it rebuilds. It ran the
  statements, and their notes were left over.
- **Fix:** The statements are left out, as in a local run.
- **Test:** `tests/script/test_files_elsewhere.py`: test_output_and_files_are_those_of_one_plain_run, a database in a
  temporary folder elsewhere.
- **Cost:** Nothing: replay does less.
