# A loop that ticked over 200 times in one call could not be resumed

- **Found by:** A model that tested the core
- **How it showed:** With `asyncio.wait(tasks, timeout=0.1)` around calls of 25 s, every resume grouped the results otherwise and parked.
- **Cause:** To keep a heartbeat out of the record, only 200 idle waits between two steps were noted. The wait that saw the answer was left out too.
- **Fix:** When something else happens, the last wait that was left out is noted, with the numbers of those before it
  (`threads/ticks.py`). Noting all of them would add about 200 MB an hour for a loop that polls each millisecond.
- **Test:** `tests/script/test_order.py`, "a loop that ticks very often".
- **Cost:** Two entries for each such series. Replay sits through the ticks, as it does through all sleeps among threads.
