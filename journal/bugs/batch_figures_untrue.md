# A batch's failures, pace and queue were shown wrongly

- **Found by:** A model that used the web page in a browser
- **How it showed:** Mended rows still counted as failures, a resumed batch had 53 minutes left for 50 s, and rows under `--max-live` were not queued.
- **Cause:** A replaced run looked like one of no batch, the pace included the stop, and rows with no run were not counted.
- **Fix:** The store marks replaced runs and the time of a resume, and the page counts waiting rows.
- **Test:** `tests/web/test_true_figures.py`.
- **Cost:** Runs that were replaced before the upgrade are still listed.
