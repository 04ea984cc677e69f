# Redone transaction copies later rows

- **Found by:** A model that tested the connectors
- **How it showed:** A PostgreSQL transaction that a resume makes again copies rows as the script changed them later, so the old values are lost with no park. An open transaction saves a table's rows with a `do` block. A second connection of the script then commits an update to that table, and the run is killed in a model call before the first one commits. `create table b as table t` does the same.
- **Cause:** script/boundary/drivers/sql.py. `_keep` blocks the redo only if `_READS_UNSEEN` matches the bare text, which needs `select ... from`, and a `do` block's body is blanked. `_check_unseen_reads` then looks at `tables - use.names`, and so leaves out just the tables that the block names. The row count is the same, so the redo passes.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/clients/redone_transaction_copies_later_rows.py`, expected to fail.
- **Cost:** None measured.
