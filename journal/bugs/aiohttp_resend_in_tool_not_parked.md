# A tool sent again a request that it had given up on

- **Found by:** A model that tested the SDKs, and a model that tested the clients
- **How it showed:** A payment went three times after cancellations, or twice from a pool's thread, where the run should
  park.
- **Cause:** Only a failed read put a request in doubt, and only on the tool's own thread.
- **Fix:** So does giving up on it, in any thread that works for the tool.
- **Test:** `tests/transport/test_giving_up.py`: a tool parks before it sends again what it gave up on.
- **Cost:** None measured.
