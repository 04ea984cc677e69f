# On Python 3.13, unmarked work on dataclasses was never taken

- **Found by:** The tests, run on Python 3.13.0
- **How it showed:** It was refused as reaching `get_ident`. No answer was wrong.
- **Cause:** The `repr` that `dataclass` writes names that function there.
- **Fix:** That name is let through in the methods that Python writes.
- **Test:** `tests/script/test_unmarked_work.py`, on 3.13.
- **Cost:** None.
