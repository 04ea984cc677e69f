# The header kept the name of a team that had signed out

- **Found by:** A model that used the web page in a browser
- **How it showed:** One team's runs were listed under another's name.
- **Cause:** A refresh replaced only the main part of the page.
- **Fix:** The page reloads when the viewer has changed.
- **Test:** `tests/web/test_true_figures.py`.
- **Cost:** None.
