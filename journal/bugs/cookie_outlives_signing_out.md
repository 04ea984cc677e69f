# A cookie stayed valid after signing out

- **Found by:** A model that used the web page in a browser
- **How it showed:** A copy of it got pages for up to 12 hours.
- **Cause:** Signing out only told the browser to forget it.
- **Fix:** Each session has a nonce, and the store lists those that have ended. Gateways remember the list, so that an operator keeps the page while the store is down. A restore ends every session.
- **Test:** `tests/web/test_true_figures.py`.
- **Cost:** One more query for each page, and one every 5 s for each gateway.
