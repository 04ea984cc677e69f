# Scripts with nothing to overlap are over 5% slower

- **Found by:** A model that tested the quota
- **How it showed:** Short requests, commands, files and clock readings each missed 5% in timed pairs.
- **Cause:** Each is recorded, at a fixed cost.
- **Fix:** None. It is open.
- **Test:** An expected failure in `tests/script/test_overhead.py`.
- **Cost:** None.
