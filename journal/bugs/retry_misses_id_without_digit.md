# A retry wrote a new file beside the earlier run's, unasked, if its id had a word with no digit

- **Found by:** A failure of `retry_gives_new_items_old_ids` in CI, which then repeated in 1 of 24 runs
- **How it showed:** A retry that named its results by `uuid4` wrote its first file with no park, and parked at the second.
- **Cause:** A word of a name counted as an id only if it held a digit. About one `uuid4` in 25 has a word of four letters.
- **Fix:** Any four hexadecimal characters in a row count too.
- **Test:** `tests/script/test_retried_names.py`.
- **Cost:** `feed.txt` counts as a sibling of `1.txt`, so such a retry parks once.
