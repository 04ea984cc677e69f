# A restarted MCP server got every answered call again

- **Found by:** A model that tested the SDKs, and a model that tested the clients
- **How it showed:** Mails went twice if the client opened with `server/discover`, or if the server printed a banner
  first.
- **Cause:** A session was known only by `protocolVersion` in the server's first line. Anything else counted as a plain
  command, and got all its input anew. So did a session with too much output to save.
- **Fix:** The first JSON-RPC request that the script writes marks the session. For older records, any answer in the
  output does. Answers to the repeated handshake are dropped by id. A session that was not saved whole parks.
- **Test:** `tests/script/test_mcp.py`: no answered call is sent again.
- **Cost:** A local run now syncs its record before each message to such a server.
