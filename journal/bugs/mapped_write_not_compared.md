# Mapped write not compared

- **Found by:** A model that tried the docs' limits
- **How it showed:** A script puts a ticket in a mapped file, and a server registers it from there. The resume draws another ticket and goes on with that, with exit code 0. An unrecorded value is written through a memory map that is still open at the crash. The control has no crash.
- **Cause:** script/output/taps.py, `Taps`, hears only `write`, and nothing compares replay's mapping with the file before script/files/mappings.py, `move`, puts the real one behind it.
- **Fix:** Replay copies a mapped file as it passes the last recorded step. When it has caught up, each byte of the real file has to be as in that copy or as now. Otherwise it parks.
- **Test:** `tests/script/test_files_of_c_code.py`, and the script of this name in `tests/reproductions`.
- **Cost:** None in a live run. A byte that is written several times after the last call can park needlessly.
