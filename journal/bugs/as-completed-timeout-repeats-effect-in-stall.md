# A timer that was not held repeated a mail in a stall

- **Found by:** A model that tested the cluster
- **How it showed:** A job that `asyncio.as_completed` gave 5 s was started again, and mailed twice.
- **Cause:** A loop's timeouts were known by the names of their callbacks.
- **Fix:** Every timer that the script sets in a loop is held, except a sleep. So is the rest of the deadline of `Condition.wait_for`. **Still open:** a race against a sleep, the waits of `multiprocessing`, and an alarm with no handler.
- **Test:** `tests/script/test_slot_waits.py`, through a wait for a slot, with expected failures for the open cases.
- **Cost:** None.
