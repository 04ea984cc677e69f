# A loop over a SQLite cursor skipped rows

- **Found by:** A model that tested resuming
- **How it showed:** Jobs were never done after a resume, with exit code 0.
- **Cause:** Rows were told apart by their first column, unique or not.
- **Fix:** They go by a column that the schema makes unique, or else by the whole row. If that leaves a doubt, the run parks.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_loop_gets_each_row_once.
- **Cost:** None measured by itself.
