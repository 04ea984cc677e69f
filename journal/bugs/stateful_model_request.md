# A model request with a numbered conversation went early

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** It was sent from a branch that was never taken.
- **Cause:** Any unknown number was taken for a sampling setting.
- **Fix:** Only listed fields are harmless.
- **Test:** `tests/early/test_handed_on.py`.
- **Cost:** An unlisted numeric setting needs `harmless=`.
