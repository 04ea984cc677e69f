# A child's unread input is lost to a copy of the descriptor

- **Found by:** The README's known issues
- **How it showed:** A script that read on through `os.dup` of the child's input found the pipe empty.
- **Cause:** The rest was given back behind one descriptor, and reads were matched by its number.
- **Fix:** Both go by the pipe's inode. **Open for reads by C code,** which raise no event. To give the child the real pipe was tried, and parked every pipeline's resume: see [unread-input.md](../unread-input.md).
- **Test:** `tests/script/test_pipes.py`.
- **Cost:** An `fstat` for each read of a file, once a pipe has been lent.
