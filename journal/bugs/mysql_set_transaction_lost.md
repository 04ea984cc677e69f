# Mysql set transaction lost

- **Found by:** A model that tested the connectors
- **How it showed:** A read-only transaction carried out a DELETE after a resume.
- **Cause:** SET TRANSACTION was dropped at BEGIN.
- **Fix:** It is kept for the next transaction.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a setting for the
  next transaction".
- **Cost:** None.
