# Redis select outlives close

- **Found by:** A model that tested the drivers
- **How it showed:** A SELECT was made again after its connection had been closed.
- **Cause:** Nothing cleared the pool's settings.
- **Fix:** A disconnect does.
- **Test:** `tests/script/test_clients.py`: test_a_redis_client_resumes.
- **Cost:** None.
