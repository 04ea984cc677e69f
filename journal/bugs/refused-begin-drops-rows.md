# A `BEGIN` or `ROLLBACK` that MySQL refused lost the transaction's rows

- **Found by:** A model that tested the connectors
- **How it showed:** After `begin transaction`, a syntax error there, a resume committed only the later rows.
- **Cause:** The statement's words were believed over the server's answer.
- **Fix:** One that fails and leaves the transaction open has ended nothing. Only the dialect's own forms count as a
  rollback.
- **Test:** `tests/script/test_databases.py`: a start and a rollback that are refused.
- **Cost:** None measured.
