# A later patch of a cursor's class was ignored

- **Found by:** A model that attacked the fixes
- **How it showed:** A dry run by `mock.patch.object` sent its DELETE.
- **Cause:** The watch on a cursor class's own method held that method as it first was.
- **Fix:** It is looked up at each call.
- **Test:** `tests/script/test_databases.py`: a later patch of a cursor's class.
- **Cost:** None.
