# A command's watchdog was held after a pause of the gateway

- **Found by:** A model that attacked the cluster's fixes
- **How it showed:** `Timer(4, command.kill)` started again, and the command made a side effect that Python never reaches.
- **Cause:** A regression. Every timed wait is held if any call is in flight.
- **Fix:** A `threading.Timer` is not held. Other waits still are, since nothing shows what they guard.
- **Test:** `tests/script/test_stalls.py`: test_a_timers_thread_is_not_held.
- **Cost:** A `Timer` that limits a call can again go off in a stall.
