# A resume emptied a shared file again, over an edit

- **Found by:** A failure of a cluster test, seen once
- **How it showed:** The run crashed just after `open(path, "w")`, someone edited the file, and the resume overwrote
  that.
- **Cause:** The intent was saved and the outcome was not, so replay simply opened the file again.
- **Fix:** If the file has changed since the intent and is not empty, the open counts as made. Replay writes to a
  scratch file, and the real one only gets what it lacks, or the run parks. In a window the run may have rewritten the
  file many times with no note, so there only an edit from after the window's end counts.
- **Test:** `tests/script/test_files_proof.py`: test_an_open_whose_note_was_lost_does_not_empty_the_file_again.
- **Cost:** None measured.
