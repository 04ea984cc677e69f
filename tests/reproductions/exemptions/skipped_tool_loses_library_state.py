"""A tool publishes through a library that uses a raw socket, and keeps a private list of what is unacknowledged. The
resume skips the tool, finds that list empty, and acknowledges nothing, with exit code 0.

Severity: W, L.
Trigger: A tool whose sending library changes a global of its own, and a crash after it. The control has no crash.
Cause: script/calls/witness.py, `why_not_isolated`, exempts all the state of the packages in `senders`.
Needs: Nothing.
"""

from script_common import *

LIBRARY = """
import os, socket
_unacknowledged = []

def publish(text):
    with socket.create_connection(("127.0.0.1", int(os.environ["SERVER"].rpartition(":")[2]))) as link:
        link.sendall(f"POST /publish HTTP/1.0\\r\\nContent-Length: {len(text)}\\r\\n\\r\\n{text}".encode())
        link.makefile("rb").read()
    _unacknowledged.append(text)
    return True

def unacknowledged():
    return list(_unacknowledged)
"""
SCRIPT = """
from tinybus import publish, unacknowledged
from lookahead import tool

@tool
def announce(text):
    return publish(text)

announce("one"), announce("two")
crash_point()
post("/acknowledge", unacknowledged())
"""
judge(*resumed(SCRIPT, files={"site-packages/tinybus.py": LIBRARY}))
