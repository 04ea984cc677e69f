# A heartbeat stopped while calls queued

- **Found by:** A model that looked for regressions
- **How it showed:** `while wait(jobs, timeout=1).not_done: renew()` renewed a lease once in place of 19 times.
- **Cause:** A period was held like a deadline.
- **Fix:** `boundary/periods.py` leaves a wait alone if its `while` loop tests what it waits for, and has no other way out. **Still open** for a heartbeat of another shape, such as `while True` with a `break`, which looks like a retry.
- **Test:** `tests/script/test_slot_waits.py`, `test_what_goes_on_while_calls_wait`. The open case has an expected failure there.
- **Cost:** One parse of the source file for each place where a timer would be held.
