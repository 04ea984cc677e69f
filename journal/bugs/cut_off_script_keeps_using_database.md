# Cut off script keeps using database

- **Found by:** A model that tested the connectors
- **How it showed:** The old script of a cut-off runner goes on making SQL statements that the record never gets, and the resumed run trips over them. A runner is cut off from the gateways, but not from the database, while its script sleeps or computes. The script then claims a job with `for update skip locked`, and blocks at its next request. The run resumes elsewhere, finds that job locked by its own old script, and leaves it undone. With --myisam the statement is an INSERT that no rollback undoes, and the row is there twice.
- **Cause:** A statement in a transaction counts as no side effect, so script/replay/steps.py `go_live` sends it before its intent is saved. The resume then takes it for a first try. drivers/sql.py ends dead sessions only in `_survey` and `_before_repeat`, which need a recorded statement on the same connection. `note_login` is not awaited either.
- **Fix:** On a cluster, a statement that writes or locks waits until its intent is saved, and with it the login. The resume then ends that session, and judges the statement.
- **Test:** `tests/reproductions/clients/cut_off_script_keeps_using_database.py`.
- **Cost:** A round trip to the store for each such statement of MySQL's, and for each distinct one in a PostgreSQL transaction. It was not timed.
