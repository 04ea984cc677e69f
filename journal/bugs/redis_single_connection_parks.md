# Redis single connection parks

- **Found by:** A model that tested the drivers
- **How it showed:** `single_connection_client=True` parked every resume.
- **Cause:** It connects outside any command.
- **Fix:** That counts as a login.
- **Test:** `tests/script/test_clients.py`: test_a_redis_client_resumes.
- **Cost:** None.
