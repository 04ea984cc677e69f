# A script that prints through `tee` fills the disk

- **Found by:** A model that compared scripts with commands against plain Python
- **How it showed:** After `os.dup2(tee.stdin.fileno(), 1)`, `tee` was fed its own output without end.
- **Cause:** A child's output was passed on to descriptor 1 by number, whatever that had become.
- **Fix:** It goes to a copy of the descriptor that is made as the child starts, on replay too. A model that tried to break this found three faults, all mended: closing a file's copy dropped the script's `lockf` locks, one lasting copy for each file missed that it had been opened again, and replay held a pipe open that the script was reading to its end.
- **Test:** `tests/script/test_plain_children.py`
- **Cost:** One more descriptor for each stream of a running child.
