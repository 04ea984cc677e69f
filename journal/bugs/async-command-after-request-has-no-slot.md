# An async tool's command after a request holds no slot

- **Found by:** a model that attacked the quota's fixes
- **How it showed:** Four such tools put four commands at a server with a quota of 1.
- **Cause:** The tool has given its slot to the request, and a task cannot wait in the sync code that starts a command.
- **Fix:** It waits in asyncio's own coroutine for starting a command. That was once taken back, since the wait ran out the
  script's timeout for the command in 10 of 24 tests. Timers now leave such waits out. The suite then hung once, since a
  call behind a tool that was itself still waiting had nobody to make that tool give way. Such a call is now watched too.
- **Test:** tests/script/test_slots.py, `test_an_async_tool_keeps_to_its_quota_after_a_request`.
- **Cost:** None.
