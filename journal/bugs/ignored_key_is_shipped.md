# A key that git ignores was shipped

- **Found by:** A model that used the product as a newcomer.
- **How it showed:** A deeper `!/raw` brought back `*.pem`.
- **Cause:** pathspec let a folder's pattern decide for its files.
- **Fix:** `client/ignores.py` matches each path by itself, as git does.
- **Test:** `tests/client/test_ignores.py`.
- **Cost:** `!data/` has to become `!data/**`.
