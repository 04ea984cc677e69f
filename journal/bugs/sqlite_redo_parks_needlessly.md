# Open transactions that had read the clock or chance parked

- **Found by:** A model that attacked the fixes
- **How it showed:** `order by random()`, `time(at)` and a function over 4 MiB of arguments each parked a resume.
- **Cause:** A regression of sqlite_timestamp_default_waives_check.md, which excused only whole timestamps.
- **Fix:** If the file has not changed since the attempt's last note, a query may differ that draws by itself or depends
  on the clock, and functions may be called for further rows. The time of the attempt's end would not do, since a
  waiting writer commits before that is noted.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.
