# The event loop's clock was read afresh

- **Found by:** A model that tested the core
- **How it showed:** A duration from `loop.time()` differed after a resume.
- **Cause:** All of asyncio's readings were left to the machine's clock.
- **Fix:** The script's own calls are recorded, and the loop's go by the same clock.
- **Test:** `tests/script/test_order.py`: the event loop's clock.
- **Cost:** None measured by itself.
