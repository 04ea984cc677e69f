# A deeper .gitignore overruled .lookaheadignore

- **Found by:** A model that used the product as a newcomer.
- **How it showed:** A listed file was shipped.
- **Cause:** Both were in one list, by depth.
- **Fix:** All of git's patterns come first.
- **Test:** `tests/client/test_ignores.py`.
- **Cost:** None.
