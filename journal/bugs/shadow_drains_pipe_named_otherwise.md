# The shadow drained a named pipe that lxml got as a URL

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** The script hung, as its input was gone.
- **Cause:** Only plain paths among the arguments of a package's function were looked at.
- **Fix:** So are `file://` URLs and the values of a dict. The same check on an `SSLContext`'s methods did not stop OpenSSL
  from reading one, and was dropped. A seccomp listener could close the rest. It was not built: it needs a process beside
  each snapshot, and leave to read that one's memory.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** None measured.
