# Resuming a run of 0.1.0 took back others' changes

- **Found by:** A model that tested the operator's tools
- **How it showed:** Rows in a database's log, and files in a folder, were gone.
- **Cause:** Only a regular file's own size and time were checked, and a parked attempt moved the time of the crash on.
- **Fix:** Logs, folders and missing files are checked too, against a time that is kept.
- **Test:** `tests/script/test_files_format1.py`: test_a_file_that_has_been_changed_since_parks_it_each_time.
- **Cost:** None measured by itself.
