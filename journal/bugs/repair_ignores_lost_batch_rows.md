# A lost page of a batch's rows was never repaired

- **Found by:** A model that tested the operator's tools.
- **How it showed:** `repair` found nothing, while `results` hung and every backup and restore failed.
- **Cause:** It counted only runs' rows.
- **Fix:** Batches are counted, searched for and copied back too.
- **Test:** `tests/cluster/test_restore_sources.py`.
- **Cost:** None.
