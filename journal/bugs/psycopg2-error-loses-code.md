# A replayed psycopg2 error had no `pgcode`

- **Found by:** A model that ran the resume batches
- **How it showed:** A script printed `None` for `22012`.
- **Cause:** The fix for psycopg's errors looked at `vars(error)`. That gives the error a dictionary, and psycopg2 then
  leaves its own fields out of the pickle.
- **Fix:** It asks for the attribute instead.
- **Test:** `tests/script/test_databases.py`: an error keeps its code on replay.
- **Cost:** None measured.
