# The speedup counted calls that overlap anyway

- **Found by:** A model that used the web page in a browser
- **How it showed:** A script with a pool of 30 showed 12.3x, and had gained 1.3x.
- **Cause:** The gains of all early calls were added up.
- **Fix:** Each call says which thread or task made it, and of those that ran side by side only the longest counts.
- **Test:** `tests/web/test_true_figures.py` and `tests/report/test_true_reports.py`.
- **Cost:** The figure is too low for a pool with fewer workers than jobs. Runs of earlier releases keep the old figure.
