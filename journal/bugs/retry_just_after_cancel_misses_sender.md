# A retry just after `cancel` missed a side effect in flight

- **Found by:** A model that tested the operator's tools
- **How it showed:** With three gateways, 5 of 8 payments could be settled as not done in a retry, and went again while the first was at the server.
- **Cause:** Other gateways learn that one still sends for a stopped run only from its next heartbeat.
- **Fix:** If a run that stopped within the last minute has an open intent, `Actors.require_none` first waits as long as `delete` does for that heartbeat. A gateway that misses its heartbeats counts as silent, which refuses too.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** 2 s for each such retry or delete.
