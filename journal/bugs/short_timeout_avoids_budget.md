# A marked call by `http.client` with a timeout under 5 s was not counted

- **Found by:** A model that tested teams
- **How it showed:** It was in neither the team's usage nor its budget.
- **Cause:** A client with a short timeout may be polling, so it was given a real socket.
- **Fix:** One that reads through `makefile` cannot poll, and goes through the runtime.
- **Test:** `tests/cluster/test_budget_waits.py`.
- **Cost:** None.
