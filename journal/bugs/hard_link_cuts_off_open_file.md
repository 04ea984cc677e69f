# A hard link cut off an open file

- **Found by:** A model that tested moves and resumes
- **How it showed:** After `cp -al` and a move, the script wrote to a removed inode.
- **Cause:** The first name in sorted order got the content, and the old name became a link to it.
- **Fix:** The name that already had the inode keeps it.
- **Test:** `tests/programs/test_moved_programs.py`: a command links to an open file.
- **Cost:** Not measured.
