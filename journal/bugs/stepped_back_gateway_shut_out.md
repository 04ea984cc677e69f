# A gateway that was stepped back to 0.2.0 was shut out while it served

- **Found by:** A model that tested the operator's tools.
- **How it showed:** It exited when another gateway was upgraded.
- **Cause:** Its name had a mark from its time on the new release.
- **Fix:** A live gateway counts as new only if this very life has left a mark.
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** None.
