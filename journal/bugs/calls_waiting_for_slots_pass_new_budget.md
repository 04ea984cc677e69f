# Calls that waited for a slot passed a lowered budget

- **Found by:** A model that tested the cluster's commands
- **How it showed:** All the calls that a script had gathered were sent after its team's budget was spent.
- **Cause:** A call asked the budget only before its wait for a slot.
- **Fix:** After each report, waiting calls that the grant no longer covers ask again.
- **Test:** `tests/cluster/test_budget_waits.py`.
- **Cost:** They lose their place in the quota's line.
