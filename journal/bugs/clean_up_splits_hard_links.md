# Taking back a clean-up splits hard links

- **Found by:** A model that tested the core
- **How it showed:** After Ctrl-C had removed a temporary folder, two names of one file came back as two files.
- **Cause:** Each name was brought back from its own copy.
- **Fix:** A name whose inode, size and time have come back already is linked to that file. A name outside the clean-up cannot be found from an inode, so that link is still lost.
- **Test:** `tests/script/test_open_files_that_change.py`.
- **Cost:** None.
