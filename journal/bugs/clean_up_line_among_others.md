# A clean-up's line stayed in a file that others append to

- **Found by:** The test of random stops
- **How it showed:** After Ctrl-C and a resume, the file had both the first attempt's last line and the second's.
- **Cause:** Such a line is cut off only if it is at the file's end. Otherwise it was left with no word.
- **Fix:** The note of a close has the number of bytes appended since the last mark. If replay goes live without having
  matched them all, the run parks. Cutting them out from the middle would race with the other writers.
- **Test:** `tests/script/test_files_proof.py`: test_a_clean_ups_line_in_a_shared_open_file_does_not_stay.
- **Cost:** None measured.
