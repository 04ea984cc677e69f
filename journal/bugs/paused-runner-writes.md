# A script that woke after a takeover appended its line again

- **Found by:** A model that checked a record of clients' requests; a model that wrote scripts for the known issues
- **How it showed:** The shared file had the line twice.
- **Cause:** Only opens and steps checked that the run was still this attempt's.
- **Fix:** Each write through Python to a shared file checks.
- **Test:** `tests/faults/test_late_nodes.py`: test_a_script_that_wakes_after_a_takeover_writes_nothing_to_an_open_file.
- **Cost:** A call for each such write, and a save every 2 s while they go on.
