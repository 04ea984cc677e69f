# `COMMIT` failed on a resume, if a stop had committed the start of that transaction

- **Found by:** A model that attacked the fixes
- **How it showed:** After `BEGIN`, Ctrl-C and a `COMMIT` in a `finally` clause, the resume died of "no transaction is
  active". A writer thread that died so lost its rows.
- **Cause:** The committed statements were rightly not run again, and their `BEGIN` went with them.
- **Fix:** The transaction is begun again, with nothing in it but its savepoints, whose lack another model found.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_transaction_that_ctrl_c_committed_is_open_again_on_a_resume.
- **Cost:** It is begun as a deferred one, so it has no lock until it writes.
