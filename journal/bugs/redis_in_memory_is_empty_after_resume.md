# A Redis in memory is empty after a resume

- **Found by:** A model that tested the connectors
- **How it showed:** A script kept a set of seen items in fakeredis. After a kill it took one for new and sent a request that Python does not send.
- **Cause:** `for_redis.py` recorded the commands of every client, so replay left out those whose server had died with the script.
- **Fix:** A client whose connections neither connect nor read by redis-py's code is not recorded, so its commands run again.
- **Test:** `tests/script/test_unseen_sessions.py`.
- **Cost:** If such a class does use a socket, its resume now parks at the fence. A run that an earlier release began with such a client differs from its record.
