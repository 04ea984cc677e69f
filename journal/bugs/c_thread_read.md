# C code read a later file on a thread

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The resume went on with the later value.
- **Cause:** A read was checked only on the main thread, against the time of the next note.
- **Fix:** The script's own changes are judged by their order in the record, on any thread. An overwrite of what was
  just read parks.
- **Test:** `tests/script/test_files_proof.py`: test_c_code_that_would_repeat_or_misread_a_change_parks_the_run.
- **Cost:** None measured by itself.
