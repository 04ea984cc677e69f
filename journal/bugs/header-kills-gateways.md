# One response header ended every gateway

- **Found by:** A model that tested the cluster
- **How it showed:** A token count of 20 digits could not be packed, and the task's error ended the process.
- **Cause:** The number had no bound, and any task's failure was fatal.
- **Fix:** Numbers from headers are bounded. Work on one run is started by `_try`, and an error in an attempt's message ends
  only that attempt.
- **Test:** `tests/protocol/test_late.py`: test_no_number_in_a_header_is_unbounded,
  test_a_fault_in_one_attempt_leaves_its_runners_other_runs_alone.
- **Cost:** None.
