# A restore brought back revoked tokens

- **Found by:** A model that read the docs' limits
- **How it showed:** A token that was revoked after a backup was valid once that was restored into an empty store.
- **Cause:** Only the replaced store knew of the revocation.
- **Fix:** Unless the restore is whole, a token stays valid only if the replaced store had it valid.
- **Test:** `tests/cluster/test_team_leaks.py`.
- **Cost:** After such a restore, teams and joined runners need new tokens.
