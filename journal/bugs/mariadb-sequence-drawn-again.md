# A MariaDB transaction that was made again got other ids from a sequence

- **Found by:** A model that read the earlier fixes
- **How it showed:** Rows got later ids with no park, by `nextval(s)` or a column's default. `previous value for` gave null.
  `show_warnings` was suspected too, and was right.
- **Cause:** Only the words `next value` were known, and the last value of a sequence was taken to go with
  `LAST_INSERT_ID()`.
- **Fix:** A draw is followed through routines, triggers and defaults, and parks as on PostgreSQL.
- **Test:** `tests/script/test_databases.py`: ids from a sequence, and a new id does not stand for the last value of a
  sequence.
- **Cost:** None measured.
