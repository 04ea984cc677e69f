# A retry whose edit left finished items out gave their ids to the others

- **Found by:** A model that tested the connectors
- **How it showed:** A script stored each report under a `uuid4`. With the finished items taken off its list, `retry --repeat-effects` overwrote their reports, and exited with 0.
- **Cause:** The nth draw is the same in both runs. It comes before any sign of which item it is for, and an edited body for the same item looks the same from outside, so it cannot be drawn apart.
- **Fix:** A retry parks once, also under `--repeat-effects`, before a request that equals no earlier one and holds such a UUID or hex token, while earlier side effects are still to come.
- **Test:** `tests/client/test_retry_sends.py`.
- **Cost:** One more settlement for an edited request that rightly keeps its id.
- **Still open:** Ids in commands, statements, files' names and streamed bodies, and ids in other forms, are not looked for. The test of a command is expected to fail. Parking at any draw was rejected, since most SDKs draw for each request.
