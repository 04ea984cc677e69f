# A moved working folder was not followed

- **Found by:** A model that tested moves and resumes
- **How it showed:** After a move, the script worked in the new folder that had taken its folder's name.
- **Cause:** Only open files followed a command's renames.
- **Fix:** [Checkpoints](../folder-checkpoints.md) note the working folder.
- **Test:** `tests/programs/test_moved_programs.py`: a command moves the working folder.
- **Cost:** Not measured.
