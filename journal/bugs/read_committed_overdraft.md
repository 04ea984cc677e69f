# Read committed overdraft

- **Found by:** The docs or the journal, which admitted it
- **How it showed:** 160 was taken from 100 under a row lock.
- **Cause:** A read at `read committed` could always differ.
- **Fix:** Only one before any write or lock may.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "a read
  under a row lock".
- **Cost:** A park, which can be settled.
