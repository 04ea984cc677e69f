# A job's short append at Ctrl-C stood in for all of its lines

- **Found by:** A model that attacked the fixes
- **How it showed:** Tasks saved their rows through `asyncio.to_thread` in a `finally` clause. After the resume, one
  task's lines were missing, with exit 0.
- **Cause:** Appends were compared only while the file was as the run had left it, and another task had added to it.
- **Fix:** An append from after a signal gets the lines that it lacks, or else is compared, also if the file has grown.
- **Test:** `tests/script/test_last_words.py`: test_its_last_lines_are_not_left_out_of_a_file_that_has_grown_since.
- **Cost:** A resume parks if someone has edited those lines in place.
