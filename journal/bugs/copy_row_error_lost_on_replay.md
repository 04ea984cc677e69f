# Copy row error lost on replay

- **Found by:** A model that tested the drivers
- **How it showed:** Rows that COPY had refused were not refused on replay.
- **Cause:** Replay only kept the data.
- **Fix:** It goes through the driver's formatter, with no server.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a row that COPY
  refuses".
- **Cost:** None.
