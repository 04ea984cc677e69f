# A mended script gets its old SQLite error, or commits rows twice

- **Found by:** A model that tested resumes. A model that fixed them found the repeated rows.
- **How it showed:** A bad value raised inside `with connection`. After it was put right, each resume raised the old error for the good value. Under autocommit, the resume of a failed `executemany` or script wrote its first rows again.
- **Cause:** The rollback counted as an act, so nothing before it was forgotten, and a failed statement's values were not compared. A failed statement was also taken to have changed nothing.
- **Fix:** A rollback on the way out is no act. A failure that had committed a part is kept. A failure that is replayed parks if its values differ, and a settlement runs it anew. A new commit parks before it is made if the record has another at that point.
- **Test:** `tests/script/test_sqlite_mended.py`.
- **Cost:** A mend that adds a commit ahead of the run's last ones needs a settlement.
