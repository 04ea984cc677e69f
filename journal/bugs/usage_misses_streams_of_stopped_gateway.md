# Usage missed the calls that a gateway was sending when it stopped

- **Found by:** A model that checked the cluster's record
- **How it showed:** After `cluster down` and `up` during six streams, the server had 12 calls and the usage 6.
- **Cause:** A try was charged only at its end.
- **Fix:** A try that the gateway is sending at one of its reports, or as it leaves, is charged by name at its likely size. Its end replaces that charge.
- **Test:** `tests/cluster/test_charged_once.py`.
- **Cost:** Migration 340. Until the call ends, it has a row in `charged_tries`, and a budget counts it both as spent and as set aside.
