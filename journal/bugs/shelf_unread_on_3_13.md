# A shadow could not read a shelf on Python 3.13

- **Found by:** The tests, run on Python 3.13
- **How it showed:** A loop that kept its answers in a shelf ran in order.
- **Cause:** A shelf is SQLite there, with a write-ahead log that the sandbox cannot make.
- **Fix:** Its file is loaded into a new connection in memory.
- **Test:** `shelf_opened_for_each_call` in `tests/shadow/test_constructs.py`, on that version.
- **Cost:** None.
