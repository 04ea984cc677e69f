# The authority for browsers could vouch for any site

- **Found by:** The docs and the journal admitted it.
- **How it showed:** It had no name constraints.
- **Cause:** One certificate served nodes and browsers.
- **Fix:** The printed one is limited to the gateways' names.
- **Test:** `tests/cluster/test_secrets.py`.
- **Cost:** It changes when a gateway is added.
