# A snapshot finalized other threads' locals

- **Found by:** A model that tested the shadow.
- **How it showed:** A worker's temporary folder was deleted, and a gzip file got its lines several times.
- **Cause:** The forked child drops other threads' states before it has a sandbox.
- **Fix:** The parent takes a reference to what locals and contexts hold before it forks.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** One walk of the heap for each snapshot of a script with threads.
