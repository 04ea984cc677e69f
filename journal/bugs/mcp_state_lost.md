# A restarted MCP server had lost its state, and the park did not say so

- **Found by:** A model that tested the earlier release
- **How it showed:** A cart lost two items, and the run succeeded with the wrong order.
- **Cause:** Answered calls are not sent again, whether or not they changed the server's memory.
- **Fix:** Nothing can tell a call that fills a cart from one that sends a mail, so the state cannot be rebuilt. The
  park now says what will be lost. The log level and subscriptions, which the protocol defines, are set again.
- **Test:** `tests/script/test_mcp.py`: the park tells of the lost state.
- **Cost:** None measured.
