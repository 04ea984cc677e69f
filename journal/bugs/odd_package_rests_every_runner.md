# A package that could not be set up rested each runner in turn

- **Found by:** A model that read the teams' code
- **How it showed:** The attempt ended with no blame, so the run would go to the next runner for ever.
- **Cause:** Nearly every `OSError` was taken for the runner's.
- **Fix:** Errors that come from the shapes of files count against the run.
- **Test:** `tests/runner/test_enclosures.py`.
- **Cost:** None.
