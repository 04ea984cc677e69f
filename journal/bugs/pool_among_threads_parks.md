# Threads that shared SQLAlchemy's pool could not be resumed

- **Found by:** A suspicion from the tests of 0.2.0, reproduced by the model that fixed it
- **How it showed:** Three of four drivers parked as diverged, with four threads on one engine.
- **Cause:** Logins ended in another order on replay, so other threads pinged a connection or ran the dialect's first queries.
- **Fix:** The end of a login takes its place in the order of threads. The same script then resumed 12 times of 12.
- **Test:** `tests/script/test_databases.py`: test_logins_end_in_the_order_that_they_did.
- **Cost:** An entry for each login among threads.
