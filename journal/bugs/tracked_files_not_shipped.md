# Files that git tracks were not shipped

- **Found by:** A model that used the product as a newcomer.
- **How it showed:** With `inputs/**` and `!inputs/*.txt`, the glob was empty.
- **Cause:** pathspec matched the folder itself.
- **Fix:** `client/ignores.py` matches each path by itself, as git does.
- **Test:** `tests/client/test_ignores.py`.
- **Cost:** One `git config` for each submit from a repository.
