# A resume read a followed file as it was at its `open`

- **Found by:** A model that tested the core
- **How it showed:** `read()` gave nothing, though a command had added a line.
- **Cause:** The copy stayed behind the descriptor until the next new step.
- **Fix:** A read past the record's end goes to the real file, if it was open before the last step and no change to it
  is left to replay.
- **Test:** `tests/script/test_files_proof.py`: test_a_followed_file_is_read_as_it_is_once_the_record_has_ended.
- **Cost:** None measured.
