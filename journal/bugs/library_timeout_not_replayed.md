# A timeout of anyio, trio or uvloop did not run out on replay

- **Found by:** A model that tested resuming
- **How it showed:** The resume took the other branch, and exited with 0.
- **Cause:** Only the timers that the script set on asyncio's own loop were in the recorded order.
- **Fix:** uvloop's timers, jobs and tasks are ordered like asyncio's. Under trio, a cancelled wait for a thread, a
  sleep or a request is noted and held. See [giving up](../giving-up.md).
- **Test:** `tests/transport/test_giving_up.py`: a timeout of another loop runs out on replay.
- **Cost:** None measured.
