# Notifications lost on replay

- **Found by:** A model that tested the drivers
- **How it showed:** Received notifications were gone on replay.
- **Cause:** They were not recorded.
- **Fix:** They are saved as notices are.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "notifications".
- **Cost:** None.
