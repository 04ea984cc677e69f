# A lookup was sent again after the script had used its answer

- **Found by:** A model that checked a cluster's record under load.
- **How it showed:** A lookup that follows a side effect reached its server again, up to 0.9 s after the script had consumed it. Nobody used the answer.
- **Cause:** A pass asks for a copy of such a read, to guess with until the write is done. If the pass lagged, the script had made the read by then.
  The copy has another key, so the agent did not notice.
- **Fix:** A copy starts only from a pass's report, and not if the script has made every such read that the pass came to.
- **Test:** `tests/agent/test_policy.py`. On real runs whose passes a library slowed, three late copies became none.
- **Cost:** A copy starts at the end of its pass.
