# A resume waited ten minutes for an MCP server's stream of notices

- **Found by:** A model that tested the SDKs
- **How it showed:** It said that it was waiting for the run to end in another process.
- **Cause:** The stream's GET counted as a side effect, whose outcome the helper process stayed to save.
- **Fix:** That GET counts as a read.
- **Test:** `tests/transport/test_giving_up.py`: a resume does not wait for the stream of an MCP server's notices.
- **Cost:** None measured.
