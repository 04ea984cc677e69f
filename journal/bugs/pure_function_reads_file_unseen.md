# A pure function looked at a file unseen

- **Found by:** A model that tested early calls
- **How it showed:** The script got the size, or the text, of the file as it was before its write.
- **Cause:** Uses of files were found by audit events, which `stat` and C code do not raise.
- **Fix:** Marked work has the same seal as unmarked work. See [marked work](../marked-work.md).
- **Test:** `tests/script/test_adoption.py`: does more than compute.
- **Cost:** Work starts over for each module that a library imports late, up to 12 times.
