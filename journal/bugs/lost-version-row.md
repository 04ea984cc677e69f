# A store that had lost the row of `version` ended every gateway

- **Found by:** A model that tested the operator's tools.
- **How it showed:** `cluster up` failed with a traceback in the log. A running gateway failed at its next beat, and a backup could lack the row.
- **Cause:** The row was taken for granted.
- **Fix:** A running gateway goes on without it. A starting one reports damage and waits for another primary, and a backup passes over that server.
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** Nothing: one more look at a table of one row.
