# Mysql ping reconnect forgotten

- **Found by:** A model that tested the drivers
- **How it showed:** A resume raised InterfaceError after `ping(reconnect=True)`.
- **Cause:** The new connection was not recorded.
- **Fix:** It is, and replay connects again too.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a ping that
  connects again".
- **Cost:** None.
