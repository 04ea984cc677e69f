# PyMySQL raised another error after its connection was killed

- **Found by:** A model that tested the connectors
- **How it showed:** With no crash, the next call raised `InterfaceError`, where Python gives the `OperationalError` on which
  scripts reconnect.
- **Cause:** The ping that learns the transaction's status after an error found the connection lost first.
- **Fix:** There is no ping after an error with which the server hangs up.
- **Test:** `tests/script/test_databases.py`: the call after a MySQL server's last words.
- **Cost:** None.
