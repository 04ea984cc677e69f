# A paused gateway's calls were charged twice

- **Found by:** A model that tested teams
- **How it showed:** Usage had more calls than the server's log.
- **Cause:** Both the adopting gateway and the one that woke up read the answer, and reports of usage are not fenced.
- **Fix:** The store keeps [one charge for each try](../charging-once.md).
- **Test:** `tests/cluster/test_charged_once.py`.
- **Cost:** A row for a day, for each try that was moved or hung up on.
