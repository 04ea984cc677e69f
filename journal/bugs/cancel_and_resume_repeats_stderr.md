# A cancel and a resume leave a write to standard error in the logs twice

- **Found by:** A model that checked the cluster's record against its promises
- **How it showed:** In 5 of 72 cancelled runs that logged every 3 ms, in none of 36 with no cancel, and once in 367 runs under load.
- **Cause:** `script/output/logged.py` writes, and then notes its count. A cancel can save the first without the second.
- **Fix:** Open. None has been tried.
- **Test:** `tests/client/test_cancelled_output.py`, which is expected to fail by chance.
