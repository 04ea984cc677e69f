# Row factory skipped on replay

- **Found by:** A model that tested the drivers
- **How it showed:** A resume handed out the same numbers twice.
- **Cause:** Rows were saved after the script's factory had made them.
- **Fix:** Tuples are saved, and the factory runs at each fetch.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a row factory that
  counts".
- **Cost:** None.
