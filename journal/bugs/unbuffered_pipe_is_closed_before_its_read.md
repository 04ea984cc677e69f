# An unbuffered pipe was closed before its read

- **Found by:** A model that tried to break this round's fixes
- **How it showed:** `open(fifo, "rb", 0).read()` gave EBADF, or read another file. No release had this.
- **Cause:** The hook that counts such reads as waits was set on the file, and held it only weakly.
- **Fix:** The hook is on the class, from the first pipe that the script opens.
- **Test:** `tests/early/test_stale_lookups.py`: lives as long as under Python.
- **Cost:** From then on, a call in Python for each raw read of any file.
