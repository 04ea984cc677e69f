"""On a runner that is not root, a resume deletes the files of a folder that a command had closed, and the run exits with 0.

Severity: lost data, wrong answer
Trigger: an evaluation hides its shipped tests with `chmod 0 tests` while the agent works, and opens them again to grade.
    The runner is killed in between. The resumed run finds no tests, so none fails. `chmod -R 644 DIR`, and a command that
    writes into a folder of mode 0333, do the same. The control kills nothing.
Cause: workspace/listing.py `_paths_in` and `_stamp_of` take any OSError for "nothing there". So the snapshot notes each
    file as `_GONE`, or leaves out a new one, and replay removes it. An unreadable file rightly becomes `_LOST`, and parks.
    From reading, teams' scripts have this under a root runner too, and `scratch_changes._listing` has the same `suppress`.
Fix: only ENOENT and ENOTDIR mean gone. For any other error, open the folder for a moment, or else note it as `_LOST`.
Needs: the cluster extra, PostgreSQL, etcd and user namespaces.
"""

import os
import re
import subprocess
import threading
import time

from common import CONTROL, Cluster, Server, main, must, script, until
from ordinary import ordinary_lookahead

AGENT = """
    import os, subprocess, sys, urllib.request
    from lookahead import tool

    @tool(prefetch=True)
    def solve(task):
        return urllib.request.urlopen(sys.argv[1] + "/solve", task).read().decode()

    subprocess.run(["chmod", "0", "tests"])
    answer = solve(urllib.request.urlopen(sys.argv[1] + "/claim", b"1").read())
    subprocess.run(["chmod", "755", "tests"])
    print("failed", sum(open("tests/" + name).read() != answer for name in os.listdir("tests")))
"""


def check(folder):
    solved, program = threading.Event(), ordinary_lookahead(folder)
    server = Server(lambda _, path, __: (path != "/solve" or solved.wait(100)) and "41")
    agent = script(folder, "agent", AGENT)
    agent.with_name("tests").mkdir()
    agent.with_name("tests").joinpath("expected.txt").write_text("42")
    with Cluster(folder, 1, 0, program=program) as cluster:
        url = "http://127.0.0.1:" + re.search(r"api_port = (\d+)", cluster.toml.read_text())[1]
        env = os.environ | {"LOOKAHEAD_TOKEN": must(cluster.do("token", "create", "--runner")).stdout.strip()}
        join = lambda: subprocess.Popen([program, "runner", "--url", url], env=env, stderr=subprocess.DEVNULL)
        runner = join()
        try:
            must(cluster.ask("submit", "--run-id", "r", agent, server.url))
            until(lambda: server.count("/solve"), 60, "the call")
            time.sleep(1)
            if not CONTROL:
                runner.kill()
                runner.wait()
                runner = join()
            solved.set()
            shown, output = cluster.ended("r"), cluster.ask("logs", "r").stdout
        finally:
            runner.kill()
            runner.wait()
    is_right = shown["state"] == "parked" or output == "failed 1\n"
    return not is_right, f"expected 'failed 1' or a park; got {output!r}, {shown['state']} with {shown['exit_code']}"


main(check)
