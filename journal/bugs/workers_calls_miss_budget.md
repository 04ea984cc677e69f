# A team's usage and budget missed its workers' calls

- **Found by:** A model that tested budgets
- **How it showed:** Calls from a `multiprocessing` pool were not in `lookahead usage`, and went on with the budget spent.
- **Cause:** A worker told the gateway of a request only if that took a slot of its own under a declared quota.
- **Fix:** On a cluster, any other model call of a worker takes a slot of no quota, and its answer is reported under that. joblib's workers join the run as they start.
  Commands stay uncounted: they hold the key and speak TLS themselves, so no node can see their usage.
- **Test:** `tests/cluster/test_budget_waits.py`: each call of a script's workers counts once, and a worker's call waits for the budget.
- **Cost:** A round trip to the gateway for each such call, and a socket to the agent for each fork of a cluster's script. Not timed.
