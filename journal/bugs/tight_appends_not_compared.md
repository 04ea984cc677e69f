# Tight appends not compared

- **Found by:** A model that tried the docs' limits
- **How it showed:** A script appends 30,000 lines, one with a ticket, and is killed. The resume draws another ticket, which the file lacks, and goes on with exit code 0. An unrecorded value near the end of a tight loop of appends after the last call. The control has no crash.
- **Cause:** script/output/sums.py, `Sums._save_at_once`, saves a sum only within `Allowance(64, 0.01)`. A later line that differs is not noticed.
- **Fix:** Every append has its sum saved first.
- **Test:** `tests/script/test_tight_appends.py`
- **Cost:** A flushed append takes 25 µs of the script's CPU, against 6 µs at 86da5a3f, and adds 100 bytes to the record (medians of three runs of 50,000, on a busy machine).
