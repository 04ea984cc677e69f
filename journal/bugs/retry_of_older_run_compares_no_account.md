# A retry of an earlier release's run compared no account or variables

- **Found by:** A model that read the fixes to retries
- **How it showed:** With another `REGION`, the retry took the old command's outcome and exited with 0.
- **Cause:** Those records have no digest of a request's account, and any was accepted in its place.
- **Fix:** Commands are compared with the variables that the record does have. Nothing can prove an account, so a request that has one, other than a model call, parks the retry once. `--repeat-effects` does not ask.
- **Test:** `tests/client/test_retry.py`.
- **Cost:** One settlement for such a retry.
