# An MCP call that a crash had cut short was sent again unasked

- **Found by:** A model that tested the SDKs
- **How it showed:** The only park said that the server was gone. Once that was settled, a mail went twice.
- **Cause:** The settlement for the server also counted for its requests.
- **Fix:** Unanswered requests are held until the recorded input has ended, which also shows those that the script had
  cancelled. Each that is not a known read parks under its own key, and none is sent until all are settled. Sending each
  as it was settled would have let the next park cut it short again. Tests for this also found a hang after Ctrl-C, and
  a park with no way on after half an answer.
- **Test:** `tests/script/test_mcp.py`: the operator is asked about each unanswered call.
- **Cost:** One more settlement for each call that was in progress.
