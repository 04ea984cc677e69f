# Mysql failed call loses rows

- **Found by:** A model that tested the drivers
- **How it showed:** Rows that a failed procedure had written were lost.
- **Cause:** An error has no status, so the transaction counted as over.
- **Fix:** The status is learnt by a ping.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "a
  procedure that failed".
- **Cost:** A round trip after each error.
