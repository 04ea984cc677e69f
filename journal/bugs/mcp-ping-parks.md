# An MCP session over HTTP parked any resume after its first 15 seconds

- **Found by:** A model that attacked the fixes
- **How it showed:** The run parked at the `GET` on which the client listens for notices.
- **Cause:** The server's keep-alive comment counted as the start of an answer that the script might have acted on.
- **Fix:** On that stream, a part with only comments does not count. A real notice still does.
- **Test:** `tests/transport/test_giving_up.py`: an MCP server's ping.
- **Cost:** None.
