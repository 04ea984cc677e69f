# A disk that is mounted anew parks a run with commands

- **Found by:** The fault tests, once, on a busy machine
- **How it showed:** After a power cut, a run parked for what a command had done on another machine. The report had lost the path, so the cause comes from reading.
- **Cause:** A disk that cannot be watched counts as changed. That happens if it is unmounted as the watch begins, or the user has no fanotify group left. On the resume it had another device's number, and so passed for another disk. A disk that is only shut down can be watched, which was tried.
- **Fix:** A failed watch is tried once more. On one host, a block device with the same file system id is the same disk.
- **Test:** `tests/script/test_commands_elsewhere.py`
- **Cost:** None measured.
