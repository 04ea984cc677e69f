# A retry writes files again under the next free numbers

- **Found by:** A model that tested ordinary scripts
- **How it showed:** A script that took the first free name of `r0.txt`, `r1.txt` and so on had its first results twice after a retry, with no park.
- **Cause:** A retry takes a look at an earlier file to mean that the script skips that item.
- **Fix:** Open, and not tried. Up to the new file's `open`, such a script does just what one does that skips finished items, and that one must not park. A fix has to inherit the step after which each file was made, or compare a new file's content before it is in place.
- **Test:** `tests/reproductions/local/retry_repeats_numbered_files.py`, expected to fail.
- **Cost:** None.
