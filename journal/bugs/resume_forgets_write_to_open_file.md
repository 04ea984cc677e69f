# A resume used an early read from before a write

- **Found by:** A model that tested early calls
- **How it showed:** After a kill, a search missed the line that the script had added to an open file.
- **Cause:** Such a write was counted only when a read came, and was forgotten with the process.
- **Fix:** A resume keeps no lookup or read that the script had not reached. See [unknown means stale](../unknown-means-stale.md).
- **Test:** `tests/early/test_stale_lookups.py`: a resume keeps no read.
- **Cost:** Those are asked again. The trail loses one entry and one flush for each call.
