# Tight appends not compared

- **Found by:** A model that tried the docs' limits
- **How it showed:** A script appends 30,000 lines, one with a ticket, and is killed. The resume draws another ticket, which the file lacks, and goes on with exit code 0. An unrecorded value near the end of a tight loop of appends after the last call. The control has no crash.
- **Cause:** script/output/sums.py, `Sums._save_at_once`, saves a sum only within `Allowance(64, 0.01)`. A later line that differs is not noticed.
- **Fix:** None yet.
- **Test:** `tests/script/test_tight_appends.py`, expected to fail.
- **Cost:** None measured.
