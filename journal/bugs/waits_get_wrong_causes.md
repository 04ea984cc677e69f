# Waits and lost calls were given wrong causes

- **Found by:** A model that used the web page in a browser
- **How it showed:** A wait for a budget or a rate was one for a slot, a killed runner was a server's refusal, and an old run's cause changed with the quota.
- **Cause:** Spans had one figure for all waits and none for the quota's size. A rate was blamed only while this gateway had a free slot.
- **Fix:** Spans record the wait for a budget, the quota's limits and the loss of a runner. A wait is the rate's whenever the rate has no room.
- **Test:** `tests/web/test_true_figures.py` and `tests/report/test_true_reports.py`.
- **Cost:** Each span is some bytes longer.
