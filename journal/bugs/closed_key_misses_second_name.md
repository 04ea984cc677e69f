# Two calls of a closed tool shared a key though a helper had been swapped

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** After `k = h`, the tool gave the value for `k = g`, where it also called both by their own names.
- **Cause:** A function that had been met already added nothing to the key.
- **Fix:** It adds its number. The names of keyword defaults are in the key too.
- **Test:** `tests/early/test_same_work.py`.
- **Cost:** None measured.
