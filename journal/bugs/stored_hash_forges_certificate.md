# Whoever could read the store could pass for a gateway to a token's client

- **Found by:** A model that read the journal
- **How it showed:** By reading: a client trusts a certificate that comes with an HMAC under its token's hash, which the store and its backups had in clear.
- **Cause:** The hash was taken to be no secret.
- **Fix:** A new token's hash is encrypted under the data key, once no older gateway runs. Earlier tokens stay as they are, since earlier backups have their hashes anyway.
- **Test:** `tests/cluster/test_team_leaks.py`, its last.
- **Cost:** A decryption for each check of a token.
