# A damaged primary kept an empty replica from getting a copy

- **Found by:** A model that tested the store's disks.
- **How it showed:** The copy failed every few seconds, and the primary waited for that replica before giving way.
- **Cause:** Copies came only from the primary, which never heard why they failed.
- **Fix:** A replica copies from whichever sound one has failed it least, and one that is suspected checks its own disk.
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** None.
