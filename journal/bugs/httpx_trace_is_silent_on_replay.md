# httpx's trace extension is silent on replay

- **Found by:** A model that tested the connectors
- **How it showed:** A script that gathered the events of `extensions={"trace": ...}` had none after a resume. That parks only if they had reached output or a call.
- **Cause:** The script's own transport sends such a request and reports its events. Replay makes no connection.
- **Fix:** Open, and not tried. The events hold live objects such as the connection, so only their names could be saved.
- **Test:** `tests/transport/test_own_failures.py`. It is marked as expected to fail.
- **Cost:** None.
