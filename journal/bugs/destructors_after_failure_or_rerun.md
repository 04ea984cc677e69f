# A destructor hung a failed script, or appended again in a finished run

- **Found by:** The project's own README admitted it, and had an expected failure for the append.
- **How it showed:** A global's `__del__` that waited for its child never ended after `sys.exit(3)`, an uncaught error or Ctrl-C. Each further
  run of a finished id added the destructor's row once more.
- **Cause:** The globals were let go in time only if the script ended well, and the guard at exit listened only for sends.
- **Fix:** They are let go after a failure too, if children are running and the user's code defines a `__del__`. The uncaught error's traceback is
  dropped first, as it holds them. That happens once the record has ended: inside it, a destructor's act made the failure final.
  A local run that has ended well before also stops as a destructor opens a file for appending. Doing so after
  a failure lost the row, since replay may make that file anew, and was dropped.
- **Test:** `tests/script/test_destructors.py`.
- **Cost:** A crash between the record's end and the destructor leaves the row unwritten, with a line on standard error.
