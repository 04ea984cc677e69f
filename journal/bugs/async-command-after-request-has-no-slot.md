# An async tool's command after a request held no slot

- **Found by:** a model that attacked the quota's fixes
- **How it showed:** Four such tools put four commands at a server with a quota of 1.
- **Cause:** The tool had given its slot to the request, and the start of a command was seen only in sync code, where a task
  cannot wait.
- **Fix:** It waits for a slot in asyncio's own coroutine for starting a command.
- **Test:** tests/script/test_slots.py, "an async request, then a command".
- **Cost:** None measured by itself.
