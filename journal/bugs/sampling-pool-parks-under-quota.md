# A pool that sampled one prompt parked under a quota

- **Found by:** A model that looked for regressions
- **How it showed:** A local run with a progress clock exited with 75.
- **Cause:** Each equal request after a clock reading and a wait for a slot was taken for a retry.
- **Fix:** It is none if the script has had equal ones going together with no reading to explain that. Nor is it if the script compares none of its readings.
- **Test:** `tests/script/test_slot_waits.py`, `test_what_goes_on_while_calls_wait`.
- **Cost:** A script that both samples a request and retries it by the clock does not park for a wait for a slot.
