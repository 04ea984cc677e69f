# Ctrl-C came between a change and its note

- **Found by:** The model that fixed these bugs, with random scripts that a timer stops
- **How it showed:** A row came twice, and a clean-up went unrecorded.
- **Cause:** A handler's exception can be raised inside the runtime.
- **Fix:** The handler waits until the work on the file has ended, unless that is a wait for a pipe or a lock.
- **Test:** `tests/script/test_files_proof.py`: test_ctrl_c_does_not_come_between_a_change_and_its_note.
- **Cost:** None measured by itself.
