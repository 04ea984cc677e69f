# An open MySQL update parks a resume though nobody else has written

- **Found by:** A model that attacked the fixes
- **How it showed:** A script that updates rows by id and commits at its end parks after a kill. So does an open PostgreSQL write of `now()`, and an open update in a run that 86da5a3f began.
- **Cause:** It is the price of [the rule](../statements-made-again.md). MySQL shows no row versions, and older records have no snapshot, so this cannot be told from [an update that would overwrite a later commit](redone_update_overwrites_later_commit.md).
- **Fix:** None, since that loss is worse than this park. Parking only after another side effect was tried first, and let another program's commit be overwritten.
- **Test:** `tests/script/test_database_redo.py`, expected to fail.
- **Cost:** Such a resume needs `settle --not-done`.
