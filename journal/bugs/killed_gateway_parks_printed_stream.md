# A killed gateway parked a run that was printing a stream

- **Found by:** A model that compared the tests with those of 86da5a3f
- **How it showed:** The run parked, where 86da5a3f went on. One test had been marked as failing, and another eased.
- **Cause:** Gateways had been made to send every stream that a script might print or act on, so that it would outlive its runner.
- **Fix:** That change is undone, and both tests are as they were. [No sender outlives every loss](../who-sends-calls.md#no-printed-stream-can-outlive-every-single-loss).
- **Test:** `tests/faults/test_cut_short.py`, `test_sent_by_runners.py` and `test_streams_outlive_runners.py`.
- **Cost:** As at 86da5a3f, such a run parks if its runner is lost, and `lookahead chaos` accepts that park. `sends_calls = false` turns the two round.
