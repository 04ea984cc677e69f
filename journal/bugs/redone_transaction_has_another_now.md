# Redone transaction has another now

- **Found by:** A model that tested the connectors
- **How it showed:** A resume keeps the `now()` that the script read, but stamps its rows with a later one, so a sweep deletes the fresh rows with no park. One PostgreSQL transaction reads `now()`, inserts rows whose column has `default now()`, and at its end deletes the rows with any other time. The run is killed in a model call in between.
- **Cause:** script/boundary/drivers/sql.py, `_may_differ` and the `_lost_time` check of `_before_live` look for `now` only in the later statements' own words. They miss a column's default, which catalog.py does not read, and a trigger, which it does.
- **Fix:** A write with a clock in its reach is not made again unasked: see [the rule](../statements-made-again.md). Nor may a later statement use `now()` after a read of it has differed, or compare with it after a side effect.
- **Test:** `tests/reproductions/clients/redone_transaction_has_another_now.py`, and `tests/script/test_database_redo.py`.
- **Cost:** An open transaction that has filled a column such as `created_at` parks. `settle --not-done` goes on.
