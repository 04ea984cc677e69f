# Redone transaction has another now

- **Found by:** A model that tested the connectors
- **How it showed:** A resume keeps the `now()` that the script read, but stamps its rows with a later one, so a sweep deletes the fresh rows with no park. One PostgreSQL transaction reads `now()`, inserts rows whose column has `default now()`, and at its end deletes the rows with any other time. The run is killed in a model call in between.
- **Cause:** script/boundary/drivers/sql.py, `_may_differ` and the `_lost_time` check of `_before_live` look for `now` only in the later statements' own words. They miss a column's default, which catalog.py does not read, and a trigger, which it does.
- **Fix:** Once a read of `now()` gives other rows when made again, a later use of `now()` in that transaction parks the run, also through a column's default or the server's code. A domain's default is still missed. Parking at any write was tried, and stopped a harmless resume.
- **Test:** `tests/reproductions/clients/redone_transaction_has_another_now.py`.
- **Cost:** Such a resume parks.
