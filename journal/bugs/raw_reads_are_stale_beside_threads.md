# Reads by descriptor, and reads beside threads, give old content

- **Found by:** A model that tested the core
- **How it showed:** After a resume beside a thread, `os.pread` and unbuffered files gave the content from the open. A map that was only read stayed on that copy for good.
- **Cause:** Only buffered reads were noted, and a file that is read left its scratch file only when the main thread was alone.
- **Fix:** Reads by `os.read`, `os.pread` and unbuffered files are noted once the file has changed. A thread that is past its record goes to the real file, and a map moves with it. A noted read also keeps the looks before it. Reads from a map, and by `os.readv`, are not heard, so those stay open.
- **Test:** `tests/script/test_open_files_that_change.py`.
- **Cost:** Two `fstat` calls for each such read. The first unbuffered file adds a Python call to every raw read.
- **A first try** sent such a read to a real file that had the script's own later write through an `r+` handle. The read now stays on its copy while that handle is replayed.
- **It also** put Ctrl-C off in every read from a pipe, since the new hooks counted as work on a file. They no longer do.
