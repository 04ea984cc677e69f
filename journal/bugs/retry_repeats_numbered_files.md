# A retry writes files again under the next free numbers

- **Found by:** A model that tested ordinary scripts
- **How it showed:** A script that took the first free name of `r0.txt`, `r1.txt` and so on had its first results twice after a retry, with no park.
- **Cause:** A retry takes a look at an earlier file to mean that the script skips that item.
- **Fix:** It parks before it makes a file with a like name, given either of two signs (`script/free_names.py`). The look was in a loop that ends at a free name, or the retry has made again the call
  after which the earlier file was complete. A retry's record now has that call for each file.
- **Test:** `tests/reproductions/local/retry_repeats_numbered_files.py`, `tests/client/test_retry_names.py`.
- **Cost:** One settlement for a script that asks again for a finished item and only then skips its file, that writes several files after one call or equal calls, or that finds its last checkpoint by such a loop. A test of the first is expected to fail.
- **Still open:** A script that shows neither sign, such as one that counts the names that exist and has a new prompt. Up to its `open`, it makes the same looks and calls as one that skips finished items.
  Only the loop's form tells the two apart in `retry_repeats_numbered_files.py` and `test_scratch_files_and_the_next_items_file_park_nothing`.
  Parking at every like name would close it, and [stops those ordinary scripts](../retry-proves-or-parks.md#what-failed). Comparing contents was not built: two items may have equal results, and a date makes one item's differ.
