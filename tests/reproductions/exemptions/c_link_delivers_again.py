"""C code delivers a file to a spool by `link`, as a Maildir does. A consumer takes it. The resume delivers it again,
with exit code 0.

Severity: R.
Trigger: `link` from C code into a folder outside the run's, a consumer, and a crash. The control has no crash.
Cause: script/boundary/fence/syscalls.py, `_NUMBERS`, lacks link, linkat, symlink and symlinkat. The end of
    journal/independent-check.md admits that.
Needs: ptrace.
"""

from script_common import *

SCRIPT = """
import ctypes
post("/start")
assert ctypes.CDLL(None).link(f"{SHARED}/order".encode(), f"{SHARED}/spool/order".encode()) == 0
post("/collect")
crash_point()
post("/collect")
"""


def collect(side, request):
    if request.path == "/collect" and (path := side.shared / "spool/order").exists():
        side.state["delivered"] = side.state.get("delivered", 0) + 1
        path.unlink()


def look(side):
    return {**side.state, "waiting": (side.shared / "spool/order").exists()}


judge(*resumed(SCRIPT, answer=collect, look=look, files={"shared/order": "one piano", "shared/spool/.keep": ""}))
