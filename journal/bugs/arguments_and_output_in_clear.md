# A cluster run's arguments, input, output and ending were in clear

- **Found by:** The README admitted it.
- **How it showed:** `pg_restore --file=-` of a backup showed them.
- **Cause:** The store's statements measured output, compared jobs, looked for a passed limit in endings, and indexed
  the words of arguments.
- **Fix:** The gateway measures and compares. An ending has one flag outside its ciphertext. The index holds a chain of
  keyed hashes, one for each beginning of a word, so a search by prefix is still one index scan.
- **Test:** `tests/cluster/test_secrets.py`, `tests/protocol/test_search.py`.
- **Cost:** 38 bytes for each piece of output, and 8 for each letter of a searchable argument. The index shows words'
  lengths and common beginnings.
