# A change to a watched Redis key was missed if the script had not read it

- **Found by:** A model that tested the connectors
- **How it showed:** The resumed transaction overwrote a person's edit, where Python raises `WatchError`.
- **Cause:** Only the script's own reads were compared.
- **Fix:** A digest of each key is saved with the `WATCH`, and compared.
- **Test:** `tests/script/test_clients.py`: a watch covers a key that the script has not read.
- **Cost:** See [the first try's](watch-dumps-key.md).
