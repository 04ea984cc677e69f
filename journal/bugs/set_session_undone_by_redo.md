# Set session undone by redo

- **Found by:** A model that tested the drivers
- **How it showed:** A read-only session wrote after a resume.
- **Cause:** `set_session` came before earlier settings.
- **Fix:** Those are made first.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "set_session after
  a reset".
- **Cost:** None.
