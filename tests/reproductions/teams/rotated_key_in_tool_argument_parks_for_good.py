"""A team rotates a key that its script passes to a tool: the run's next resume parks, and cannot be settled.

The message shows two equal lines, "recorded" and "now". Only putting the old key back lets the run go on.

Severity: other promise.
Trigger: `notify(os.environ["HOOK_TOKEN"], text)`, where the parameter is not named like a credential (`key`, `dsn` and
    `webhook` are not). Then `key set`, and a lost runner.
Cause: record/arguments.py, `Describer.call`, digests a tool's arguments by value. `Describer.crossing` first replaces
    secrets by their names.
Fix: do in `call` what `crossing` does. `rotation.comparable` likewise leaves a secret's value in a header whose name
    is not known as a credential's.
Needs: lookahead[cluster], PostgreSQL, etcd, user namespaces.

The control loses the runner too, but keeps the key.
"""

import time

from common import CONTROL, Cluster, Desk, main, must, script, until

AGENT = """
    import os, sys, urllib.request

    import lookahead

    @lookahead.tool
    def notify(key, text):
        headers = {"Authorization": f"Bearer {key}"}
        urllib.request.urlopen(urllib.request.Request(sys.argv[1] + "/notify", text.encode(), headers)).read()

    notify(os.environ["HOOK_TOKEN"], "begun")
    urllib.request.urlopen(sys.argv[1] + "/think").read()
    notify(os.environ["HOOK_TOKEN"], "done")
"""


def check(folder):
    server = Desk()
    with Cluster(folder) as cluster:
        team, agent = cluster.team("red"), script(folder, "job", AGENT)
        must(team.ask("key", "set", "HOOK_TOKEN", input="MadeUp1111111111111111111111"))
        must(team.ask("submit", "--run-id", "r", "--prefetch", "GET */think", "--sequential", agent, server.url))
        until(lambda: server.count("/think"), 60, "the slow call")
        time.sleep(1)
        if not CONTROL:
            must(team.ask("key", "set", "HOOK_TOKEN", input="MadeUp2222222222222222222222"))
        cluster.kill("runner1")
        until(lambda: not cluster.do("start", "runner1").returncode, 60, "the runner's restart")
        server.go.set()
        ended = team.ended("r")
        settling = team.ask("settle", "r", "--not-done").returncode if ended["state"] == "parked" else None
    return server.bodies("/notify") != ["begun", "done"] or settling is not None, (
        f"expected the run to finish; it is {ended['state']}, the server got {server.bodies('/notify')}, and "
        f"`settle --not-done` gave {settling}"
    )


main(check)
