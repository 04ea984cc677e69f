# A heartbeat stopped while calls queued

- **Found by:** A model that looked for regressions
- **How it showed:** `while wait(jobs, timeout=1).not_done: renew()` renewed a lease once in place of 19 times.
- **Cause:** A period was held like a deadline.
- **Fix:** `boundary/periods.py` leaves a wait alone if running out only leads its loop back to the same wait, and the loop did not start the delayed work.
- **Test:** `tests/script/test_slot_waits.py`, `test_what_goes_on_while_calls_wait`. `tests/script/test_deadline_shapes.py` has the loops.
- **Cost:** One parse of the source file for each place where a timer would be held.
