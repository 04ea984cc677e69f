# `settle --not-done` started a command beside itself

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Both copies paid.
- **Cause:** `cancel` killed only the script, and `settle` had no fence.
- **Fix:** `cancel` kills the family, `settle` is refused while the command runs, and resumes take turns.
- **Test:** `tests/script/test_standard_streams.py`.
- **Cost:** None.
