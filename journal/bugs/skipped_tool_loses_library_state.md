# Skipped tool loses library state

- **Found by:** A model that tried the docs' limits
- **How it showed:** A tool publishes through a library that uses a raw socket, and keeps a private list of what is unacknowledged. The resume skips the tool, finds that list empty, and acknowledges nothing, with exit code 0. A tool whose sending library changes a global of its own, and a crash after it. The control has no crash.
- **Cause:** script/calls/witness.py, `why_not_isolated`, exempts all the state of the packages in `senders`.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/exemptions/skipped_tool_loses_library_state.py`, expected to fail.
- **Cost:** None measured.
