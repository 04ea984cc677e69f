# A rollback at Ctrl-C lost its rows for good, if a worker used the connection afterwards

- **Found by:** A model that tested the core
- **How it showed:** With `with pool, db:`, the resume lacked all rows from before the Ctrl-C, and exited with 0.
- **Cause:** Replay does not come to that rollback. The workers' later inserts were in a new transaction, which took the
  open one's place.
- **Fix:** Those inserts are forgotten, and run as new in the old transaction. If they were committed, the run parks.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_rollback_at_ctrl_c_is_not_final_because_a_worker_used_the_connection_later.
  A second stop during replay has a test of its own, since its inserts parked the next resume at first.
- **Cost:** That park.
