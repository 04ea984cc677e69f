# A pid file kept a dead process's id after Ctrl-C

- **Found by:** A model that tested ordinary scripts
- **How it showed:** An exit handler had removed the file. The resumed script read the old id from it, and failed.
- **Cause:** Taking the clean-up back gave the file another inode, so replay took it for someone else's and left it alone.
- **Fix:** The inodes of those copies count as the file's own.
- **Test:** `tests/script/test_pid_files.py`.
- **Cost:** None.
