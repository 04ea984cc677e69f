# A generator behind a progress bar ran inside executemany, unrecorded

- **Found by:** A model that tested the connectors
- **How it showed:** A resume sent the generator's requests again, or left out its changes to the script's data. With no crash,
  `len` of the wrapper raised.
- **Cause:** Only iterators were drawn before the call.
- **Fix:** Any iterable but a plain list or tuple is.
- **Test:** `tests/script/test_databases.py`: rows that an iterable gives.
- **Cost:** Such rows are copied once. For psycopg2 each row of a lazy iterable, such as `tqdm(rows)`, is a step, as for a generator:
  20,000 took 11.4 s, not 1.2 s, on a busy machine. Drawing them first would change what a generator reads between rows.
