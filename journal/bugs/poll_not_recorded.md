# `select.poll` found a pipe ready too soon on replay

- **Found by:** A model that read the code
- **How it showed:** A poll that had timed out found a command's output at once.
- **Cause:** Only `select.select` and the default selector were recorded.
- **Fix:** So are the script's `poll` and `epoll` objects, and the other selectors. A read that does not block is still open.
- **Test:** `tests/script/test_files_still_open.py`.
- **Cost:** One recorded input for each timed poll.
