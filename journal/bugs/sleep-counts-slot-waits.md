# A wait for a slot used up a deadline that was kept by sleeping

- **Found by:** A model that tested the timers
- **How it showed:** `job = pool.submit(ask); sleep(5); print(job.done())` printed `False` for a call of half a second. A script that tried again sent it twice.
- **Cause:** No sleep was held.
- **Fix:** A sleep is held if the script next looks at something that a delayed call may have made late, and does no chore first (`boundary/held_sleeps.py`). So are a loop's counted sleeps, and asyncio's.
- **Test:** `tests/script/test_slot_waits.py`, `test_neither_a_sleep_before_a_look_nor_a_loop_that_prints_counts_it[sleeps]`.
- **Cost:** Each such sleep asks the gateway once, if a call of its jobs is in flight. It still runs out in a stall, and behind a call of the script's own that is at its server throughout.
