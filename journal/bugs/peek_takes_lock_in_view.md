# A peek took a lock that a view hid

- **Found by:** A model that tested early calls
- **How it showed:** The script's own `pg_try_advisory_lock` gave False.
- **Cause:** A query was judged by its words, which do not show what a view calls.
- **Fix:** The copy is planned first, and is made only if the server has locked nothing but plain tables for it.
- **Test:** `tests/early/test_no_traces.py`: a function that a view hides.
- **Cost:** Two more round trips for each copy, and none is made of a view.
