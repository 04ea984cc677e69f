# A new quota missed the calls that had been foreseen

- **Found by:** A model that tested the quota
- **How it showed:** After `cluster quota 'model[NAME]=2'`, a running loop still started calls by the dozen.
- **Cause:** A call's quota was chosen once, when it was proposed.
- **Fix:** It is chosen as each try lines up, and again as it leaves.
- **Test:** `tests/session/test_finding_quotas.py`, `test_a_new_quota_binds_the_calls_that_were_foreseen_before_it`.
- **Cost:** Two more look-ups for each call.
