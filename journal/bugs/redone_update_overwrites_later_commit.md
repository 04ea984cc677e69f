# A redone update overwrote a later commit, and a reopened cursor gave later rows

- **Found by:** A model that fixed the database clients, and for the cursor, one that tested the connectors
- **How it showed:** Another client changed a row once the crash had freed its lock, and the resume put the older value over that.
- **Cause:** Only the count of rows was compared.
- **Fix:** PostgreSQL's row versions tell: see [the rule](../statements-made-again.md). MySQL has none to show, so it always parks.
- **Test:** `tests/script/test_database_redo.py`.
- **Cost:** Three round trips for each PostgreSQL transaction that updates or deletes. Such a resume parks, and `settle --not-done` goes on.
