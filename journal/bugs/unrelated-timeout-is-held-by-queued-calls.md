# A timeout on local work was held while other calls queued

- **Found by:** A model that looked for regressions
- **How it showed:** A grader gave a solution of 4 s a limit of 2 s, and printed "passed".
- **Cause:** A timer was owed the waits of all its setter's offspring, whatever it was timing.
- **Fix:** `boundary/awaited.py` reads from the stack what the setter is blocked on. Only the calls of that, of the setter, and of strands begun inside the timer count. A wait on a queue, an event or a lock is held only if `boundary/wakers.py` finds that a late thread or task can get at it. **Still open** if that one could have ended the wait, and would not have.
- **Test:** `tests/script/test_slot_waits.py`, `test_what_goes_on_while_calls_wait`. The open case has an expected failure there.
- **Cost:** A job that waits for a sibling's call is not held.
