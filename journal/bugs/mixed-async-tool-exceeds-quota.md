# An async tool that mixes HTTP and sockets can pass its quota

- **Found by:** a model that attacked the fixes to slots
- **How it showed:** Ten calls were at a quota of 4. It came with the fix of semaphore-in-tool-deadlocks.md, which is kept
  since a hang of plain scripts is worse.
- **Cause:** Once one call has given its slot to a request, the others give way at once, and a task cannot wait again at its
  socket.
- **Fix:** It waits in asyncio's `create_connection`, before the socket.
- **Test:** tests/script/test_slots.py, `test_an_async_tool_whose_calls_differ_in_their_client_keeps_to_its_quota`.
- **Cost:** None.
