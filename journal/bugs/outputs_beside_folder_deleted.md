# Files in `../outputs` were thrown away

- **Found by:** A model that used the product as a newcomer.
- **How it showed:** The run exited with 0 and listed no files.
- **Cause:** The folder's private parent was not harvested.
- **Fix:** It is. Such files are fetched only with `--force`, since they lie outside the chosen folder.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** None.
