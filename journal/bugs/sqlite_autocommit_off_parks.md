# Sqlite autocommit off parks

- **Found by:** A model that checked our use of other software
- **How it showed:** With `autocommit=False`, which Python advises from 3.12 on, a harmless resume parks if the script has ever used `executescript`. A kill during a model call, long after the schema's script was committed. A resume also parks if an insert was rolled back and the same key was then committed (--rollback). The control uses the older transaction mode.
- **Cause:** script/files/databases/statements.py, `leave_out`, and cursors.py assume that `executescript` commits first, and is in a transaction afterwards only if it has a BEGIN. In this mode one is always open. The cause of the second park was not traced.
- **Fix:** A script that ends no transaction joins the open one. The second park came from taking the empty transaction that Python always keeps open for new work, which voided every recorded commit and rollback.
- **Test:** `tests/reproductions/sqlite/sqlite_autocommit_off_parks.py`, and `tests/script/test_sqlite_redo.py` on Python 3.12 and 3.13.
- **Cost:** None measured.
