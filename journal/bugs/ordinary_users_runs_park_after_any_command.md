# On an ordinary user's cluster, any command parked a resume

- **Found by:** A model that tested the operator's tools
- **How it showed:** A run that had run `true` parked after `down` and `up`, and blamed another node's folder.
- **Cause:** The covers that hide those folders were writable, and new in each attempt, so a command might have written there.
- **Fix:** They are read-only.
- **Test:** `tests/runner/test_covers.py`.
- **Cost:** None measured.
