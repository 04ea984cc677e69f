# A read did not wait for a file that C code wrote

- **Found by:** A model that tested the shadow.
- **How it showed:** It found no file.
- **Cause:** Writes were counted from audit events alone.
- **Fix:** Before a read, the files that its `reads` names are checked for a change since an early copy could have
  begun.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** A `stat` for each file. A folder of over 1,000 entries puts its reads in order.
