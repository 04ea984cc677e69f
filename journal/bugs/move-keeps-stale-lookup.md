# A move kept a stale lookup

- **Found by:** A model that tested the operator's tools; a model that tested the cluster; a model that checked a record of
  clients' requests
- **How it showed:** Under a rolling restart 29 of 391 runs hung, crashed or got an old answer.
- **Cause:** The runner tested `follows_job`, where the gateway and the agent test `may_go_stale`.
- **Fix:** All three use `may_go_stale`.
- **Test:** `tests/runner/test_moved_lookups.py`.
- **Cost:** Such a lookup is asked again after a move.
