# Mapped write not compared

- **Found by:** A model that tried the docs' limits
- **How it showed:** A script puts a ticket in a mapped file, and a server registers it from there. The resume draws another ticket and goes on with that, with exit code 0. An unrecorded value is written through a memory map that is still open at the crash. The control has no crash.
- **Cause:** script/output/taps.py, `Taps`, hears only `write`, and nothing compares replay's mapping with the file before script/files/mappings.py, `move`, puts the real one behind it.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/exemptions/mapped_write_not_compared.py`, expected to fail.
- **Cost:** None measured.
