"""For a user who is not root, a resume raises PermissionError into a script that is writing a file which it made read-only.

Severity: wrong answer, lost data. The run ends with 1, and a cluster's cannot be resumed.
Trigger: the script makes an audit log with `os.open(path, O_WRONLY | O_CREAT, 0o444)`, and writes it across a call. It is
    killed in that call, and resumed. A cluster run with such a file in a shared folder does the same. The control is not killed.
Cause: script/files/handles.py `_overwrite` opens the real file again by name, which its mode forbids, and the runtime's
    own error goes to the script. `_publish_all` and `_attach` reopen by name too. Root ignores modes, so no test sees it.
Fix: reopen in one place, which adds the owner's rights for that moment as `raw.make` does. Any OSError of our own parks.
"""

import os
import signal
import subprocess
import threading
import time

from common import CONTROL, Server, main, run, script, until
from ordinary import ordinary_lookahead

AGENT = """
    import os, sys, urllib.request
    from lookahead import tool

    @tool(prefetch=True)
    def summarise(receipt):
        return urllib.request.urlopen(sys.argv[1] + "/summary", receipt).read().decode()

    with open(os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT, 0o444), "w") as log:
        receipt = urllib.request.urlopen(sys.argv[1] + "/pay", b"1").read()
        print("paid", file=log)
        print(summarise(receipt), file=log)
"""


def check(folder):
    answered, log = threading.Event(), folder / "audit.log"
    server = Server(lambda _, path, __: (path == "/pay" or answered.wait(100)) and "ok")
    words = [ordinary_lookahead(folder), "run", "--run-id", "r", script(folder, "agent", AGENT), server.url, log]
    if not CONTROL:
        first = subprocess.Popen(words, stdin=subprocess.DEVNULL, start_new_session=True)
        until(lambda: server.count("/summary"), 60, "the call")
        time.sleep(0.5)
        os.killpg(first.pid, signal.SIGKILL)
        first.wait()
    answered.set()
    done = run(*words)
    got = done.returncode, log.read_text()
    return got != (0, "paid\nok\n") and got[0] != 75, f"expected exit 0 and two lines, or a park; got {got}, {done.stderr.splitlines()[-1:]}"


main(check)
