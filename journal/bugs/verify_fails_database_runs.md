# `verify` rejected every run that had used PostgreSQL

- **Found by:** A model that attacked this release's fixes.
- **How it showed:** A good run did not match its replay.
- **Cause:** The new guard refused the connection to the runtime's own stand-in server.
- **Fix:** A process may connect to a loopback port on which it listens itself.
- **Test:** `tests/script/test_verify.py`.
- **Cost:** None.
