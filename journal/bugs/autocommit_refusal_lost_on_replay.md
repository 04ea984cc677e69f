# Autocommit refusal lost on replay

- **Found by:** A model that tested the drivers
- **How it showed:** Replay let `autocommit` change inside a transaction.
- **Cause:** The real connection was idle.
- **Fix:** The driver's error is raised by the status that replay shows.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a change of mode
  inside a transaction".
- **Cost:** None.
