# A commit to an attached SQLite file was made twice

- **Found by:** A model that fixed the database clients
- **How it showed:** A counter went up twice after a kill just as `commit()` returned.
- **Cause:** The main file was unchanged, so the commit counted as not made. Nor was the attached file's disk noted for a move.
- **Fix:** A commit that was cut short parks if the connection has further files. So does an attached file on a disk that the run has not used, which has no test since it needs two machines.
- **Test:** `tests/script/test_sqlite_redo.py`.
- **Cost:** Such a resume parks, and `settle --not-done` goes on.
