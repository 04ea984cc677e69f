# Polls with no sleep started together

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** All said "running", and the script gave up.
- **Cause:** They were taken for votes.
- **Fix:** A lookup does not start while it lies behind a branch on an equal one's answer.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** Votes that may stop early go in order, unless they are model calls.
