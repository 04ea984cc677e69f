# A wait for a slot ran out the script's own timeouts

- **Found by:** The models that wrote the quota
- **How it showed:** `asyncio.wait_for` failed around a quick call that was waiting for its quota.
- **Cause:** Timers were held only through stalls, and only on a cluster.
- **Fix:** See [Timers and waits for a slot](../timers-and-slot-waits.md).
- **Test:** `tests/script/test_slot_waits.py`, and two tests that were expected to fail.
- **Cost:** A timer that runs out with calls under way asks the gateway first.
