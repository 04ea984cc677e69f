# Alarm swallowed by driver raised on replay

- **Found by:** A model that tested the drivers
- **How it showed:** An alarm's exception that Redis had swallowed reached the script on replay.
- **Cause:** The alarm rang after the replayed call.
- **Fix:** Its handler runs, and the recorded outcome stands.
- **Test:** `tests/script/test_clients.py`: test_a_redis_client_resumes.
- **Cost:** None.
