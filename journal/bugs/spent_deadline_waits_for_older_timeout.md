# A wait with a spent deadline lasted as long as the thread's previous timeout

- **Found by:** A model that attacked the cluster's fixes
- **How it showed:** `result(timeout=deadline - now)` waited for up to 600 s after a 2 s pause of the gateway.
- **Cause:** A regression. A time below zero was taken for the rest of the last timeout, whatever had become of that.
- **Fix:** It waits only if that wait was itself drawn out by a stall, and only to the same end.
- **Test:** `tests/script/test_stalls.py`: test_a_spent_deadline_does_not_wait_for_an_earlier_timeout.
- **Cost:** None.
