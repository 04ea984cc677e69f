# Redo sees own later write

- **Found by:** A model that tested the connectors
- **How it showed:** A backup held the prices that the script had set after it.
- **Cause:** The copy was made again after those were committed.
- **Fix:** A write that reads other rows parks if a side effect followed it.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "a copy
  of rows that were then changed".
- **Cost:** A park, which can be settled.
