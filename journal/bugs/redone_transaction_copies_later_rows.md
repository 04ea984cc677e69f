# Redone transaction copies later rows

- **Found by:** A model that tested the connectors
- **How it showed:** A PostgreSQL transaction that a resume makes again copies rows as the script changed them later, so the old values are lost with no park. An open transaction saves a table's rows with a `do` block. A second connection of the script then commits an update to that table, and the run is killed in a model call before the first one commits. `create table b as table t` does the same.
- **Cause:** script/boundary/drivers/sql.py. `_keep` blocks the redo only if `_READS_UNSEEN` matches the bare text, which needs `select ... from`, and a `do` block's body is blanked. `_check_unseen_reads` then looks at `tables - use.names`, and so leaves out just the tables that the block names. The row count is the same, so the redo passes.
- **Fix:** A write that reads any table, by the catalog, is made again only if no side effect followed and PostgreSQL shows that table to be unchanged: see [the rule](../statements-made-again.md).
- **Test:** `tests/reproductions/clients/redone_transaction_copies_later_rows.py`, and `tests/script/test_database_redo.py`.
- **Cost:** Four round trips for each such statement in a transaction. Such a resume parks, and `settle --not-done` goes on.
