# Advisory lock gap loses update

- **Found by:** A model that tested the connectors
- **How it showed:** A resume overwrote what another holder of its lock had written.
- **Cause:** The lock was taken again, and nothing was checked.
- **Fix:** What was read under it is read again.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "a read
  under a lost lock".
- **Cost:** The script's own writes under the lock can park it too.
