# httpx's pool timeout counted waits for a slot

- **Found by:** A model that tested the promises under faults
- **How it showed:** Under a quota of 2, 4 of 16 calls got `PoolTimeout`.
- **Cause:** A request holds its turn at the pool while it waits for a slot.
- **Fix:** That time is added to the others' timeout, by the code that does so for aiohttp.
- **Test:** `tests/transport/test_turns.py`: wait for a slot.
- **Cost:** None.
