# A rebuilt connection took the defaults that the script had set for later ones

- **Found by:** A model that tested the connectors
- **How it showed:** After `alter database ... set search_path`, a row went to another schema.
- **Cause:** Replay logs in anew.
- **Fix:** Such a statement counts as state of every session that was open then.
- **Test:** `tests/script/test_databases.py`: defaults for later sessions.
- **Cost:** None measured.
