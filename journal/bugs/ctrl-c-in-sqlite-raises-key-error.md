# Ctrl-C during a SQLite statement could raise `KeyError`

- **Found by:** A model that attacked the fixes
- **How it showed:** A `commit()` died of `KeyError: 'name'` in place of `KeyboardInterrupt`.
- **Cause:** The signal's handler knew one function of the runtime by its name, `ask`, and a fix had added a second of
  that name.
- **Fix:** It does not count on that function's variable.
- **Test:** `tests/script/test_sqlite_resume.py`: test_ctrl_c_during_a_query_of_the_runtimes_own_waits_for_its_end.
- **Cost:** Nothing.
