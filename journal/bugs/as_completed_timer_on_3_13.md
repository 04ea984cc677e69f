# On Python 3.13, `as_completed` counted a wait for a slot

- **Found by:** The tests, run on Python 3.13.0
- **How it showed:** Its timeout ran out while a call waited for its quota.
- **Cause:** That version sets the timer at once, below the runtime's stand-in, so it did not pass for the script's.
- **Fix:** Its callback is known as a timeout.
- **Test:** `tests/script/test_slot_waits.py`, on 3.13.
- **Cost:** None.
