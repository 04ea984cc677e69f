# Myisam write cut short repeats

- **Found by:** A model that tested the connectors
- **How it showed:** A write to a MyISAM table that was cut short went twice.
- **Cause:** Only earlier statements were checked against the engines.
- **Fix:** A statement that was cut short is checked too, and parks as any side effect does.
- **Test:** `tests/script/test_databases.py`: test_a_write_that_no_rollback_undid_can_be_left_out.
- **Cost:** A park, which can be settled.
