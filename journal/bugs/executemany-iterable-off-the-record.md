# A generator behind a progress bar ran inside executemany, unrecorded

- **Found by:** A model that tested the connectors
- **How it showed:** A resume sent the generator's requests again, or left out its changes to the script's data. With no crash,
  `len` of the wrapper raised.
- **Cause:** Only iterators were drawn before the call.
- **Fix:** Any iterable but a plain list or tuple is.
- **Test:** `tests/script/test_databases.py`: rows that an iterable gives.
- **Cost:** Such rows are copied once.
