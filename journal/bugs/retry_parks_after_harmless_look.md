# A retry parked after a look that skips nothing

- **Found by:** A model that tried to break the fixes to retries
- **How it showed:** A retry parked at each earlier side effect after `resolve`, `rmtree` or a `glob` for its inputs, and with a freshly signed token.
- **Cause:** Any look at the earlier run's files ended the runs' agreement, and a token is compared by its value.
- **Fix:** Looks by `realpath`, `rmtree` and importlib do not count, nor does a pattern that matches none of those files. A new token still parks, since nothing shows that it is the same account's.
- **Test:** `test_looks_that_skip_nothing_leave_a_retry_its_outcomes` in `tests/client/test_retry.py`.
- **Cost:** Where the pattern is not on the stack, as in `Path.glob` from Python 3.13 on, the listing still counts.
