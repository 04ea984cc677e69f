# A settled stream's second answer was spliced to its first in a file

- **Found by:** A model that wrote scripts for the known issues
- **How it showed:** The file had three words of one answer and the last seven of another.
- **Cause:** The notes of the first answer's appends stayed, and replay took the new answer's appends for those.
- **Fix:** Changes after the stream's start are treated as a clean-up: forgotten, and taken back where that is proven safe.
  Otherwise the run parks once more, and the whole new answer follows the old lines.
- **Test:** `tests/faults/test_cut_short.py`: test_lines_appended_from_a_settled_stream_are_not_spliced_with_its_second_answer.
- **Cost:** None.
