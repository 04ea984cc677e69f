# A zeroed page let upkeep delete live data on every replica

- **Found by:** A model that tested the store's disks.
- **How it showed:** From reading: with a page of `runs` or `bundle_parts` lost under the primary, a shelf or folder in use looked unused.
- **Cause:** One table's silence was believed.
- **Fix:** `sizes` names each run's folder, a folder lists its parts, and a shelf's runs are checked against `sizes` before it is emptied. Runs and folders from before the upgrade rely on the archive.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** One more index entry for each run. The upgrade reads `sizes` once.
