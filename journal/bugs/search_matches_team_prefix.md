# A team's search matched its hidden prefix

- **Found by:** A model that used the web page in a browser
- **How it showed:** A search for "team" listed every run.
- **Cause:** Ids are indexed with their prefix.
- **Fix:** For a team, a word of the prefix has to match something else.
- **Test:** `tests/web/test_true_figures.py`.
- **Cost:** None.
