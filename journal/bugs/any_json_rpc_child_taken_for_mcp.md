# Any JSON-RPC server was taken for an MCP server

- **Found by:** A model that attacked the fixes
- **How it showed:** A language server's resume hung, and a summing server's gave a wrong total.
- **Cause:** Our regression. Any request line made a session, and a session is not sent its answered requests again.
- **Fix:** A session starts with a request line. In an idempotent tool, it also has to show that it is MCP's.
- **Test:** `tests/script/test_mcp.py`: test_another_json_rpc_server_of_an_idempotent_tool_gets_all_its_input_again.
- **Cost:** None measured by itself.
