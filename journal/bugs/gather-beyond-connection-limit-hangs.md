# 150 gathered calls hung, or raised `PoolTimeout`

- **Found by:** a model that tested the core
- **How it showed:** With default aiohttp or httpx clients and a quota of 16, almost no request was sent.
- **Cause:** A tool held its slot from its start, and gave it up for each request, which then queued behind the tools that
  had yet to begin. Those took all the slots, and waited for a connection.
- **Fix:** No call waits behind one of the same script that has sent nothing and is of lower rank: see journal/slots.md.
- **Test:** tests/script/test_slots.py, "behind its client's limit on connections".
- **Cost:** None measured by itself.
