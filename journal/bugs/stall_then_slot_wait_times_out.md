# A stall and then a wait for a slot ran out a script's timeout

- **Found by:** A model that tested the cluster
- **How it showed:** `future.result(4)` and `asyncio.wait_for` raised for a call that its server answered in 0.3 s, and the script posted its fallback. A restart of the gateways during the wait was enough.
  Under load it hit 3 of 254 runs, so it may be the cause of the two unexplained `TimeoutError`s in the [independent check](../independent-check.md).
- **Cause:** A timer took the larger of what a stall owed it and what slot waits did. The second was counted from when the timer was set, though a gateway knows only of the waits since it heard of the call.
- **Fix:** A timer remembers when the last stall or move ended, and counts from there, with the waits on top. aiohttp's total timeout does the same.
  For a `threading.Timer`, see [timer_thread_counts_a_stall](timer_thread_counts_a_stall.md).
- **Test:** `tests/script/test_stalls.py`, on a made-up clock. The tester's script passes with a paused, a restarted and a killed gateway.
- **Cost:** After a pause of the same gateway, a timer leaves out the earlier part of a wait twice, so it can go off that much later.
