# An application's cookie was taken for a load balancer's

- **Found by:** A model that tested the connectors.
- **How it showed:** A guess without `balance_currency` answered a request with it.
- **Cause:** Parts of words were matched.
- **Fix:** Only vendors' own names count, and none with `Vary: Cookie`.
- **Test:** `tests/transport/test_identity.py`.
- **Cost:** None measured by itself.
