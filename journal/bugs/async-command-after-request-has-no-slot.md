# An async tool's command after a request holds no slot (open)

- **Found by:** a model that attacked the quota's fixes
- **How it showed:** Four such tools put four commands at a server with a quota of 1.
- **Cause:** The tool has given its slot to the request, and a task cannot wait in the sync code that starts a command.
- **Fix:** Tried, and taken back: a wait in asyncio's own coroutine for starting a command. It kept the quota. But that wait
  lay inside the script's timeout for the command, so 10 of 24 tests that took 0.1 s were reported as timed out. A wrong
  answer is worse than the excess.
- **Test:** tests/script/test_slots.py, `test_an_async_tool_keeps_to_its_quota_after_a_request`, expected to fail.
- **Cost:** None.
