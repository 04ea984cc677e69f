# Cancelled redis read asked again

- **Found by:** A model that tested the drivers
- **How it showed:** A read that a task had given up on saw the script's later write.
- **Cause:** It counted as cut short by the crash.
- **Fix:** The giving up is recorded, and replay waits for it.
- **Test:** `tests/script/test_clients.py`: test_a_redis_client_resumes.
- **Cost:** Replay waits out the timeout.
