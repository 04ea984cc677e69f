# A pure SQL function parked a resume

- **Found by:** A model that attacked the fixes
- **How it showed:** Its arguments passed the room for rows.
- **Cause:** Our regression. Every call was recorded.
- **Fix:** Calls have room of their own. Past it, a function that changed nothing in a trial call is left out.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_function_that_changes_nothing_may_be_called_any_number_of_times.
- **Cost:** None measured by itself.
