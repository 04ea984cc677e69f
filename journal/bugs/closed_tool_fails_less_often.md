# A closed tool that fails by chance failed less often

- **Found by:** A model that read the fixes to early calls.
- **How it showed:** From reading: a guess's failure is dropped and the script draws again, so odds of a half became a
  quarter.
- **Cause:** Randomness in a closed function is drawn wherever it runs.
- **Fix:** A function that draws and has a `raise` is not closed.
- **Test:** `tests/early/test_same_work.py`.
- **Cost:** Such a tool runs in order.
