# A write to `localhost` did not fence a lookup of `127.0.0.1`

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** The lookup gave the old value.
- **Cause:** Hosts were compared as written.
- **Fix:** The names of this machine count as one.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured.
