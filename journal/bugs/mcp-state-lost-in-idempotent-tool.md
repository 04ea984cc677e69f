# An MCP server in an idempotent tool lost its state with no park

- **Found by:** A model that read the earlier fixes
- **How it showed:** A server that counted its calls began again from one, and the run succeeded.
- **Cause:** The mark was taken to mean that the server keeps no state.
- **Fix:** The run parks, unless the server had given each answered call's tool the annotation `readOnlyHint`. Sending the
  calls again would rebuild the state, and would repeat their side effects.
- **Test:** `tests/script/test_mcp.py`: an idempotent tool parks if its server's calls may have left state.
- **Cost:** A server with no annotations needs an operator after a crash.
