# A run never resumed if Ctrl-C came as it computed in a transaction

- **Found by:** The model that fixed the commit after Ctrl-C, by its test
- **How it showed:** Every resume diverged at the rollback that the script had made as it stopped.
- **Cause:** Calls that change nothing were forgotten only after a Ctrl-C in a call or a wait. One between them leaves no entry.
- **Fix:** Such a call now has an entry before it, which counts as that Ctrl-C.
- **Test:** `tests/script/test_databases.py`: a transaction that was committed as Ctrl-C stopped the script, with a rollback.
- **Cost:** Nothing until Ctrl-C.
