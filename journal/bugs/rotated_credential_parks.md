# Ordinary rotations of a credential parked

- **Found by:** A model that attacked the fixes
- **How it showed:** A new `issued_at`, `DB_PWD` or an added `export` each parked a resume.
- **Cause:** A regression of data_named_like_a_credential.md, which knew too few forms.
- **Fix:** Those names are masked too, and a variable's quotes and `export` are ignored.
- **Test:** `tests/script/test_encrypted.py`: test_only_the_secrets_in_a_credential_may_differ.
- **Cost:** None measured.
