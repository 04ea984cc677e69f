# A killed gateway parks a run that is printing a stream

- **Found by:** A model that compared the tests with those of 86da5a3f
- **How it showed:** The run parked, where 86da5a3f went on. One test had been marked as failing, and another eased.
- **Cause:** Gateways send every stream that a script might print or act on, so that it outlives its runner.
- **Fix:** **Still open.** `b2e58f0f` had runners send them again. Both tests then passed as they were at 86da5a3f, but a killed runner parked such a run, which is worse, so it was undone.
  [No sender outlives both losses](../who-sends-calls.md#no-printed-stream-can-outlive-every-single-loss).
- **Test:** `tests/faults/test_cut_short.py`, `test_a_script_that_is_reading_a_stream_lives_through_its_gateways_death`, is expected to fail.
- **Cost:** None.
