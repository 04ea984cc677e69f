# A lookup after a join or a condition is answered from before it

- **Found by:** The test suite, in one of five whole runs on a busy machine
- **How it showed:** A lookup that followed `Thread.join`, or a short `Condition.wait` or `wait_for`, got the answer of a copy that was sent before the wait.
- **Cause:** A wait counted only if the frames between it and the script were from a list of the runtime's modules. Two modules that also wrap these methods were not on it, so the waits never counted. The test passed by luck, since the early copy mostly arrived just after the server's state had changed.
- **Fix:** `patches.caller_of` finds the caller of a wrapped function through all of its wrappers, whatever module they are in. The tests' server now holds its change for a moment, so a stale copy shows.
- **Test:** Five cases in `tests/early/test_stale_lookups.py`, which all fail without the fix.
- **Cost:** A lookup after such a wait is sent again.
