# Folders from 0.1.0 stayed in clear

- **Found by:** The docs and the journal admitted it.
- **How it showed:** A later backup had a key.
- **Cause:** No step encrypted them.
- **Fix:** A gateway does as it starts.
- **Test:** `tests/cluster/test_upgrade.py`.
- **Cost:** None.
