# Estimates, several answers and some parks were shown misleadingly

- **Found by:** A model that used the web page in a browser
- **How it showed:** An estimated cost looked exact, the answers of `n=2` were joined, and a run was "parked at :".
- **Cause:** Usage did not record what was estimated, choices were not told apart, and the park after a wrong settlement had no line.
- **Fix:** Usage has `estimated_tokens` and says "about". Answers are numbered. The park names the line that raised.
- **Test:** `tests/report/test_true_reports.py` and `tests/session/test_charges.py`.
- **Cost:** None.
