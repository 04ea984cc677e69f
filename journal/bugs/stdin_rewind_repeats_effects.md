# Rewinding standard input repeated side effects

- **Found by:** A model that used the product as a newcomer.
- **How it showed:** Rows were paid twice after a crash.
- **Cause:** Seeks were not recorded.
- **Fix:** They are, and the real input is checked at each recorded position.
- **Test:** `tests/script/test_standard_streams.py`.
- **Cost:** An entry for each seek.
