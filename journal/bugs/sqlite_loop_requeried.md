# A resumed loop over a query got other rows

- **Found by:** A model that tested the connectors
- **How it showed:** It passed its `limit`, met its own inserts, and saw its own updates.
- **Cause:** The query was run again for the rows that had not been fetched, on the database as the run had since
  changed it.
- **Fix:** If the plan sorts, the rows are fixed at the first step, so up to 10,000 are read ahead and noted. A second
  cursor keeps the lock meanwhile, and a shadow gets them as a list. Other queries are lazy under Python too, so they
  are still asked again, but the rows already had count against the limit, and the last row is noted as such.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** One `explain` for each distinct query that has `order by` or `group by` and is not fetched at once.
