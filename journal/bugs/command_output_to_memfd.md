# A command's output to a memfd was empty on replay

- **Found by:** A model that tested the connectors
- **How it showed:** The script printed nothing in place of the output.
- **Cause:** A file with no handle was ignored.
- **Fix:** A command that is given a memfd is not followed, so the resume parks.
- **Test:** `tests/script/test_pipes.py`: test_output_to_a_file_in_memory_is_not_taken_for_empty.
- **Cost:** None measured.
