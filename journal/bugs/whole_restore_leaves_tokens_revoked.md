# A restore said that nothing was missing, with every token revoked

- **Found by:** A model that tested the operator's tools
- **How it showed:** After a disaster, a restore of the file alone and then one with the archive left a team locked out, with no word of it.
- **Cause:** The second restore took the first one's precaution for an operator's revocation.
- **Fix:** A restore's revocation has a time of its own kind, `infinity`, which a later restore ignores. `token revoke` replaces it with a real one.
- **Test:** `tests/cluster/test_team_leaks.py`
- **Cost:** None.
