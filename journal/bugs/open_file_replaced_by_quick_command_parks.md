# Open file replaced by a quick command parks

- **Found by:** A model that tested the core and the connectors
- **How it showed:** On busy cores, a resume now and then parked after a `Popen` had moved another file onto one that the script had open.
- **Cause:** If the command was quicker than the mark after its start, that mark forgot the file's name without a note.
- **Fix:** The mark notes it.
- **Test:** `tests/script/test_files_by_name.py`.
- **Cost:** None.
