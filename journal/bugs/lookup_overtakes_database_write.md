# A lookup overtook the script's own commit

- **Found by:** A model that tested the connectors.
- **How it showed:** It read the old value.
- **Cause:** A write to anything did not cover lookups.
- **Fix:** It does, and so does a database call or socket in a tool with `writes`.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** See [early-calls-change-nothing.md](../early-calls-change-nothing.md).
