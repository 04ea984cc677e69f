"""On a runner that is not root, a resume loses what a command wrote in a folder that cannot be listed, and exits with 0.

Severity: lost data, in a rare set-up
Promise: RE1 and B4 (a resumed run gives plain Python's output and files, or parks).
Trigger: the script itself takes the read permission from a folder (mode 0311), so that an agent's commands cannot list it.
    A command appends to a file in it by name. The runner is then killed. The control kills nothing.
Cause: workspace/listing.py lists nothing in such a folder. `Saver._save` notes the folder as lost, but only if the folder's
    own stamp has changed with no proof that the script did it. Here no stamp that can be seen changes.
Fix: after a command, note each folder that cannot be listed as lost, whatever its stamp.
Needs: the cluster extra, PostgreSQL, etcd and user namespaces.
"""

import os
import signal
import threading
import time

from common import CONTROL, Cluster, Server, main, must, script, until
from ordinary import ordinary_lookahead

AGENT = """
    import os, subprocess, sys, urllib.request
    os.chmod("answers", 0o311)
    subprocess.run("true")
    subprocess.run("echo 42 >> answers/all.txt", shell=True)
    urllib.request.urlopen(sys.argv[1] + "/grade").read()
    os.chmod("answers", 0o755)
    print(open("answers/all.txt").read().split())
"""


def check(folder):
    graded = threading.Event()
    server, agent = Server(lambda *_: graded.wait(100) and "ok"), script(folder, "agent", AGENT)
    agent.with_name("answers").mkdir()
    agent.with_name("answers").joinpath("all.txt").write_text("41\n")
    with Cluster(folder, program=ordinary_lookahead(folder)) as cluster:
        must(cluster.ask("submit", "--run-id", "r", "--sequential", "--prefetch", f"GET {server.url}/grade", agent, server.url))
        until(lambda: server.count("/grade"), 60, "the call")
        time.sleep(1)
        if not CONTROL:
            os.kill(cluster.nodes()["runner1"]["pid"], signal.SIGKILL)
            until(lambda: not cluster.nodes()["runner1"]["pid"], 30, "the runner's end")
            must(cluster.do("start", "runner1"))
        graded.set()
        shown, output = cluster.ended("r"), cluster.ask("logs", "r").stdout
    is_right = (shown["state"], output) == ("parked", "") or output == "['41', '42']\n"
    return not is_right, f"expected both answers or a park; got {output!r}, {shown['state']} with {shown['exit_code']}"


main(check)
