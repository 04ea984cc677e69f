"""Scripts that move off a stopping runner lose the lines that they wrote to standard error just before their next command.

Severity: lost data.
Trigger: a runner gets SIGTERM, as in a rolling restart, and its scripts log some warnings and then run a command. The
    runner has to read a script's messages a little late, which it does if it is busy, so 16 scripts do this at once.
Cause: runner/attempt.py `_hear_script` and `_read_pipe` pass on all of the script's messages before the text in its pipe.
    So the gateway gets the notes that count the writes, then the step that begins the tryout, and only then the text.
    gateway/runs/attempt.py `_hear` saves the notes, holds the rest, and `stop` drops what is held. Replay drops as many writes
    as were counted (script/output/logged.py), so those lines are never saved.
Fix: send what is in the pipe of standard error ahead of a note that counts it, or save held `Output` of stream 2 before
    an eviction. The relief of a slow runner goes the same way, and so does a runner that is lost between the two messages.
Needs: lookahead[cluster], PostgreSQL, etcd.

The control stops no runner.
"""
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Broken, Cluster, main, until

RUNS = [f"run{number}" for number in range(16)]
SCRIPT = r"""
    ask("plan")
    for row in range(100):
        sys.stderr.write(f"row {row} was skipped\n")
    os.system("true")
"""


def check():
    with Cluster() as cluster, ThreadPoolExecutor(len(RUNS)) as pool:
        plain = cluster.plain(script := cluster.script(SCRIPT))
        cluster.do("stop", "runner2")
        go = threading.Event()
        cluster.server.hooks.update({(run, "plan"): lambda: go.wait(100) for run in RUNS})
        results = [pool.submit(cluster.submit, script, run) for run in RUNS]
        until(lambda: not cluster.server.hooks, 90, "the scripts to start")
        cluster.do("start", "runner2")
        time.sleep(1)
        if not CONTROL:
            cluster.signal("runner1", signal.SIGTERM)
        time.sleep(1)
        go.set()
        results = [result.result() for result in results]
    if failed := [one for one in (plain, *results) if one.code]:
        raise Broken(f"a run failed: {failed[0]}")
    wrong = [count for one in results if (count := one.err.count("was skipped\n")) != 100]
    return bool(wrong), f"expected 100 lines on standard error from each of {len(RUNS)} runs; {len(wrong)} gave others: {wrong}"


main(check)
