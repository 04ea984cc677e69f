# A power cut emptied finished rows' output

- **Found by:** A model that tested batches and projects
- **How it showed:** "8 succeeded", with no output.
- **Cause:** Logs were never synced.
- **Fix:** Logs are synced at a run's end. A run whose copied log is not known to be on the disk counts as interrupted, and is replayed.
- **Test:** `tests/client/test_batches.py`: test_a_finished_row_is_replayed_if_its_output_had_not_reached_the_disk.
- **Cost:** Two syncs for a local run, and four more for a row.
