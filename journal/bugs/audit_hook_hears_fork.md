# The script's audit hook heard snapshots, and ran in them

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** A hook that logs wrote lines from the fork, and one that forbids forks could end the script.
- **Cause:** Such a script's requests never start early, but it was forked all the same.
- **Fix:** It gets no snapshot.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** Its closed tools run in order.
