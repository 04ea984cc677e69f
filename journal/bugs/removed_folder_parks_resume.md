# A folder that was removed beside `cluster.toml` parked a resume

- **Found by:** `test_chaos.py` with `amnesia:store`, in 5 of 10 runs
- **How it showed:** A run with commands parked over `store2.copy`, which only the test had made and removed.
- **Cause:** Each folder beside a covered `cluster.toml` is a mount for a script. Once removed it could not be watched, and a disk that cannot be watched counts as changed.
- **Fix:** A removed folder can hold no files, so it is no writable disk. The fault test is unchanged.
- **Test:** `tests/runner/test_changes_of_others.py`.
- **Cost:** None.
