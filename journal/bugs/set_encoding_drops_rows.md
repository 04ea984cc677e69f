# Set encoding drops rows

- **Found by:** A model that tested the drivers
- **How it showed:** `set_client_encoding` rolled back a transaction, with no crash.
- **Cause:** Our hook did so even for the encoding in force.
- **Fix:** It does so only for another, as the driver does.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "an encoding that
  is set already".
- **Cost:** None.
