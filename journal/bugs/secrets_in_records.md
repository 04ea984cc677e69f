# Secrets were in clear in records and backups

- **Found by:** Models that tested the connectors and the operator's tools, and the docs.
- **How it showed:** A token in a URL's path, a copied `.env`, a password in a settings file, and the seed of `secrets`.
- **Cause:** Secrets were found by name.
- **Fix:** Records are encrypted whole: see [encrypted-records](../encrypted-records.md).
- **Test:** `tests/script/test_encrypted.py` and `tests/cluster/test_secrets.py`.
- **Cost:** An import at the start of each local run, and a key to keep.
