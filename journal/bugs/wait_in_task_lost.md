# A wait in a task or a pool's job was never seen

- **Found by:** A model that tested the core.
- **How it showed:** The next lookup was stale.
- **Cause:** Each strand reported only its own waits, after its first call.
- **Fix:** `asyncio.sleep` and `Event.wait` count as they end, and a job's waits pass to the main thread as the job
  ends.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
