# A setting inside another statement is lost

- **Found by:** A model that tested the connectors
- **How it showed:** After a kill, a row went into another schema with no park. The script had set `search_path` by `set_config` in a `WITH`. The same happened with `VALUES`, `INSERT` and `update pg_settings`, and with MySQL's `into@n` or a failed statement that had assigned with `:=`.
- **Cause:** `statements.py` looked for `set_config` only after a leading `SELECT`, and `sql.py` took a failed statement to leave nothing.
- **Fix:** Any `set_config` that is not plainly for one transaction, an update of `pg_settings`, and a MySQL assignment even in a failed statement count as state that cannot be rebuilt.
- **Test:** `tests/script/test_unseen_sessions.py`.
- **Cost:** Such a resume parks, and `settle --not-done` goes on.
