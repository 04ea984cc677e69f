# A lookup overtook a write to a file with a space in its name

- **Found by:** A model that tested early calls
- **How it showed:** A local server gave the old text of `Q3 report.txt`.
- **Cause:** The request was cut into words, which had to equal the name.
- **Fix:** A request may name a file if it has all the plain parts of its name, whatever lies between. See [unknown means stale](../unknown-means-stale.md).
- **Test:** `tests/early/test_stale_lookups.py`: a file whose name needs escapes.
- **Cost:** Names that differ only outside ASCII hold back each other's lookups.
