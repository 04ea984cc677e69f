# A flipped bit in a local trail repeated commands

- **Found by:** A model that fixed the operator's tools, by reading.
- **How it showed:** A resume cut the trail at the damage, and went on from there.
- **Cause:** Any bad checksum counted as a torn end.
- **Fix:** A bad frame that is whole, or has good ones after it, is refused.
- **Test:** `tests/script/test_encrypted.py`.
- **Cost:** None.
