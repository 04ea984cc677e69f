# `token_counts.csv` was read anew on a resume

- **Found by:** The docs and the journal admitted it.
- **How it showed:** The run billed other figures.
- **Cause:** Any secret word in a name made a credential.
- **Fix:** Only the last word does, and no table. `answer_key.json` stays open: it looks like a rotated key.
- **Test:** `tests/script/test_encrypted.py`.
- **Cost:** None.
