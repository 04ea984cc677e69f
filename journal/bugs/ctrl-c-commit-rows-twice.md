# Rows that a script committed as Ctrl-C stopped it were written again

- **Found by:** A model that tested the connectors
- **How it showed:** With `finally: db.commit()`, the settlement that the park offered inserted every row twice.
- **Cause:** It took the commit out of the record, so replay found an open transaction and made it again.
- **Fix:** A second park asks whether the rows are there, as after a tool that was settled as done. Its hint now offers `--done`
  too.
- **Test:** `tests/script/test_databases.py`: a transaction that was committed as Ctrl-C stopped the script.
- **Cost:** One more park after such a settlement.
