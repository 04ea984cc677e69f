# A redo wrote the values that a dict held later

- **Found by:** A model that tested the connectors
- **How it showed:** After `executemany(sql, scores.items())` in an open transaction, a resume committed the last scores in every
  row.
- **Cause:** What could not be copied was kept by reference.
- **Fix:** A dict's views are copied. Whatever else cannot be is compared before the redo, which parks if it has changed.
- **Test:** `tests/script/test_databases.py`: a dict's view, and an argument that cannot be copied.
- **Cost:** None without a crash.
