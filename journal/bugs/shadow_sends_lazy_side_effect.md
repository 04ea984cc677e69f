# The shadow sent the POSTs of a generator that a tool returned

- **Found by:** A model that tested the shadow.
- **How it showed:** Each POST went twice.
- **Cause:** Any generator made inside a tool kept that tool.
- **Fix:** Only a generator that is the tool's own body does.
- **Test:** `tests/early/test_handed_on.py`.
- **Cost:** None measured by itself.
