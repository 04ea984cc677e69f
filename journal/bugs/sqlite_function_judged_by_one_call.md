# Replay left out a SQLite function that had state, or ran it twice

- **Found by:** A model that fixed the database clients
- **How it showed:** A list lacked an item after a resume, or had one twice.
- **Cause:** Past 4 MiB of arguments, one trial call stood for all. And filling a temporary table again called the function anew.
- **Fix:** The function is watched through the whole statement, like other code in one. The refill is given the results that replay has had.
- **Test:** `tests/script/test_sqlite_redo.py`.
- **Cost:** Two looks at the function's data for each statement or fetch past that size.
