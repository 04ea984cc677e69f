# A dropped temporary table parked a resume

- **Found by:** A model that compared each driver with plain Python
- **How it showed:** So did `lock tables` after `unlock tables`.
- **Cause:** Only the statement that made the state was followed.
- **Fix:** A committed drop or an unlock takes it off the list of what was lost.
- **Test:** `tests/script/test_databases.py`: a temporary table that is dropped, and tables that are unlocked again.
- **Cost:** None measured.
