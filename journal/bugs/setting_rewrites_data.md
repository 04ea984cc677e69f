# A changed MAX_TOKENS rewrote amounts

- **Found by:** A model that used the product as a newcomer.
- **How it showed:** Replay read 2128000 for 2100000.
- **Cause:** Stored data had a variable's name in place of equal text.
- **Fix:** Files are stored as they are. In results, only 20 or more letters and digits in a row count as a key. An
  older record's chunk is checked against its digest.
- **Test:** `tests/script/test_encrypted.py`.
- **Cost:** A weak password in a result is not rotated.
