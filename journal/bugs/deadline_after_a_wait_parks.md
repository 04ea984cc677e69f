# A deadline that is set just after a wait for a slot parks the run

- **Found by:** A model that delayed the tests' threads at random
- **How it showed:** A script waited for a slot, got its answer or hung up, and then polled until a deadline. It often parked there for time that it had lost before it set the deadline.
- **Cause:** The gateway says how long ago a call ended. The script counted that back from the moment at which it read the message, so the call seemed to have ended after the deadline was set.
- **Fix:** A request has ended, at the latest, when the script had its end or hung up.
- **Test:** `tests/script/test_slot_waits.py`
- **Cost:** One more reading of the clock for each request.
