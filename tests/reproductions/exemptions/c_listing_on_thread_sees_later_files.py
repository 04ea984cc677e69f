"""A pool's job counts a folder's files with pyarrow before each write. The resume reports [3, 3, 3] for [0, 1, 2], with
exit code 0.

Severity: W.
Trigger: C code lists a folder off the main thread, the run adds files to it, and the count is used after the crash. The
    control has no crash.
Cause: script/files/foreign.py, `Foreign._opening`, checks a listing only if `is_main`.
Needs: pyarrow, ptrace.
"""

from script_common import *

SCRIPT = """
from concurrent.futures import ThreadPoolExecutor
from pyarrow import fs

def count():
    return len(fs.LocalFileSystem().get_file_info(fs.FileSelector(SHARED)))

counts = []
with ThreadPoolExecutor(1) as pool:
    for n in range(3):
        counts.append(pool.submit(count).result())
        text = post("/write", n)
        time.sleep(0.1)
        with open(f"{SHARED}/part{n}.txt", "w") as file:
            file.write(text)
crash_point()
post("/report", counts)
"""
judge(*resumed(SCRIPT))
