# A restore that was stopped left a PostgreSQL server running

- **Found by:** A model that tested the operator's tools
- **How it showed:** After SIGTERM to `cluster restore`, the server that replays the archive ran on, with nothing to stop it.
- **Cause:** Only a `finally` clause ended it.
- **Fix:** That server quits when a pipe from its parent closes. The next restore or repair removes its folder, as before.
- **Test:** `tests/cluster/test_archive.py`.
- **Cost:** None.
