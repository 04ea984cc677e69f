# A bundle of roots was misread

- **Found by:** A model that tested the connectors
- **How it showed:** A certificate that was commented out parked every HTTPS request.
- **Cause:** The text was split wherever a block's first line stood, and other kinds of block were dropped.
- **Fix:** Only whole lines count. With any other certificate in the bundle, the script's own transport sends.
- **Test:** `tests/transport/test_bundles.py`.
- **Cost:** Those requests do not start early.
