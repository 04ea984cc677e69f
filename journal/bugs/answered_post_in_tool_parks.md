# A tool parked when it repeated a request that had been answered

- **Found by:** A model that attacked this release's fixes
- **How it showed:** An aiohttp heartbeat that looked only at the status parked at its second beat. So did a poll under
  `wait_for`.
- **Cause:** Our own fix for cancelled requests. aiohttp always reads ahead, so leaving a body unread looked like giving
  up on it.
- **Fix:** After the head, only a read of the script's that is cancelled counts. Giving up on a GET does not.
- **Test:** `tests/transport/test_giving_up.py`: a tool may send again what was answered.
- **Cost:** None measured.
