# Timer cancelled by Ctrl-C never fires

- **Found by:** A model that tested the core and the connectors
- **How it showed:** After `finally: timer.cancel()` and Ctrl-C or an exception, the timer never fired on the resume, and a `join` hung. Events, conditions and semaphores did the same.
- **Cause:** The timed wait was on record as met, so replay waited for that to happen again.
- **Fix:** See [the rule](../a-stop-is-one-mark.md#ends-that-are-no-failures).
- **Test:** `tests/script/test_broken_off.py`.
- **Cost:** None.
