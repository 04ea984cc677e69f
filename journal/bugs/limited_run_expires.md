# A run that passed a limit could expire

- **Found by:** A model that reviewed this release's fixes.
- **How it showed:** Expiry and `prune` deleted it, so a submit with a higher limit would repeat its side effects.
- **Cause:** Such a run is `finished`, and can now be continued.
- **Fix:** It never expires. `prune` and `delete` count it as interrupted.
- **Test:** `tests/client/test_housekeeping.py`.
- **Cost:** Such runs stay until they are deleted.
