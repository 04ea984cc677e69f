"""A script puts a ticket in a mapped file, and a server registers it from there. The resume draws another ticket and
goes on with that, with exit code 0.

Severity: W.
Trigger: An unrecorded value is written through a memory map that is still open at the crash. The control has no crash.
Cause: script/output/taps.py, `Taps`, hears only `write`, and nothing compares replay's mapping with the file before
    script/files/mappings.py, `move`, puts the real one behind it.
Needs: Nothing.
"""

from script_common import *

SCRIPT = """
import mmap, ssl
post("/start")
file = open(f"{SHARED}/slot", "r+b")
slot = mmap.mmap(file.fileno(), 16)
slot[:] = ticket = ssl.RAND_bytes(8).hex().encode()
slot.flush()
post("/register")
crash_point()
print(post("/use", ticket.decode()))
"""


def answer(side, request):
    if request.path == "/register":
        side.state["ticket"] = (side.shared / "slot").read_text()
    if request.path == "/use":
        return "known" if request.body == side.state["ticket"] else "unknown ticket"


judge(*resumed(SCRIPT, answer=answer, files={"shared/slot": "0" * 16}), parts=("code", "out"))
