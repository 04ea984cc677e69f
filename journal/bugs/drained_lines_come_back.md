# Lines came back into a file that the script had emptied while appending to it

- **Found by:** A model that stopped ordinary scripts at random times
- **How it showed:** A line was in two batches. Other resumes of the same script parked for nothing.
- **Cause:** Replay took the file for short of what it had appended since the last mark, and compared earlier appends
  with later content.
- **Fix:** Shortening such a file makes a mark, and a mark with a smaller size ends the comparison by place.
- **Test:** `tests/script/test_files_proof.py`:
  test_lines_that_the_script_has_drained_from_its_open_file_do_not_come_back.
- **Cost:** None measured.
