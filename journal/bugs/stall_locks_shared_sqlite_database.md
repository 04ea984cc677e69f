# Stall locks shared sqlite database

- **Found by:** A model that checked clients' records
- **How it showed:** A run waits out a stall of the store with a shared SQLite database locked, so other runs die of "database is locked", half done. Four runs load rows into one database in a shared folder, in transactions of about 20 ms with no call inside. The store is paused for 9 s, which is over sqlite3's default timeout of 5 s. The control has no pause.
- **Cause:** A commit waits for the store (script/files/recorder.py, `save` and `make_sure`) before it is made, and so with the write lock held. The statement that takes the lock does not wait, so the other runs get to SQLite's busy handler, whose timeout nothing holds.
- **Fix:** A statement that has waited in vain for a lock asks the gateway whether the cluster stalled meanwhile, and if so is run again. One that may be partly done parks the run. Programs outside the cluster still wait for that lock. Committing with no word from the store would spare them, but would let a script that has been replaced commit unrecorded.
  A prototype ended the script once its commit had waited for a second. The outside program then got the lock, but its write hid whether the run had committed, so the run parked. That trades a wait for a park, and was not kept.
- **Test:** `tests/reproductions/stalls/stall_locks_shared_sqlite_database.py`.
- **Cost:** One question to the gateway for each such error.
