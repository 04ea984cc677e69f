# Escaped text filled a limit on tokens

- **How it showed:** A model that tested Russian prompts through `requests` saw a run wait for minutes, at a third of its declared rate.
- **Cause:** A request counted for its body's length, in which each letter took six bytes. An answer's escapes were counted likewise.
- **Fix:** A body with escapes is measured in UTF-8. An escape in an answer counts for three bytes.
- **Test:** `tests/dialects/test_dialects.py`, `tests/dialects/test_repeats.py`
