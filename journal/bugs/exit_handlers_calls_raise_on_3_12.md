# An exit handler's calls raised on Python 3.12.1

- **Found by:** A model that tested other set-ups
- **How it showed:** `can't fork at interpreter shutdown` came out of the HTTP client.
- **Cause:** That Python refuses forks and threads before it runs exit handlers.
- **Fix:** Any refusal of a fork only ends lookahead. The runtime's own threads, for async requests and commands, start with the interpreter's flag lifted.
- **Test:** `tests/early/test_other_versions.py`, which CI runs on 3.12.1.
- **Cost:** None.
