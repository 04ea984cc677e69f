# Ctrl c in transaction never resumes

- **Found by:** A model that tested the drivers
- **How it showed:** Every resume raised KeyboardInterrupt again.
- **Cause:** The rollback was a step after it.
- **Fix:** Calls that change nothing are forgotten with it.
- **Test:** `tests/script/test_databases.py`: test_ctrl_c_inside_a_transaction_counts_as_a_crash.
- **Cost:** None.
