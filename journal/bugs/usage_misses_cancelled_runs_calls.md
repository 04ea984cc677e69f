# A cancelled run's calls in flight were free

- **Found by:** A model that checked a record of requests
- **How it showed:** Seven calls that the server answered were in neither the usage nor the budget.
- **Cause:** Their bill was left to the run's next gateway, and none came.
- **Fix:** A gateway charges an estimate for each try that it lets go, which [a later gateway's figure replaces](../charging-once.md).
- **Test:** `tests/cluster/test_charged_once.py`. The finder's script has its model at a private address, so it now needs `LOOKAHEAD_TEAM_NETWORKS=10.0.0.0/8`, and passes with that.
- **Cost:** None.
