# The page named a rate that came after the wait

- **Found by:** A model that checked the page in a browser
- **How it showed:** A run waited under 1 request a minute until that was raised, and the page said that it had waited for the rate of 6,000.
- **Cause:** The limits of the run's last call stood for all.
- **Fix:** Those of the call that waited longest do.
- **Test:** `tests/web/test_true_figures.py`: a wait for a rate is named.
- **Cost:** None.
