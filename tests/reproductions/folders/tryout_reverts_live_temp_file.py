"""A tryout overwrites a temporary file of the live script with an older version, fails, and the script goes on with that.

Severity: lost data.
Trigger: two runners share a machine, as after a plain `cluster up`. The script starts a command with `Popen`, and meanwhile
    begins a file in a `TemporaryDirectory`. It adds to that file after the command's end. Then its runner gets SIGTERM.
    The run never moves, and nothing crashes.
Cause: snapshots also hold `tempfile` paths, which are the same for the tryout and the live script. script/files/zones.py
    `_spare_live_script` stops the tryout only when it comes to the `mkdtemp`. But before that, on passing the `Popen`,
    snapshots.py `Snapshots.apply` has written the command's snapshot over the live script's folder.
Fix: have `apply` call `_spare_live_script` for each path outside the attempt's own folder, or give a tryout a temporary
    folder of its own. A pool's threads reach it too, when one replays a command before another has come to its `mkdtemp`.
Needs: lookahead[cluster], PostgreSQL, etcd.

The control stops no runner.
"""
import signal

from common import main, moved_once

SCRIPT = """
    import subprocess, tempfile

    setup = subprocess.Popen(["sleep", "3"])
    ask("plan")
    with tempfile.TemporaryDirectory() as folder:
        def add(text):
            with open(f"{folder}/report.txt", "a") as report:
                print(text, file=report)

        add(ask("one"))
        setup.wait()
        for chapter in "two", "three", "four":
            add(ask(chapter))
        print(open(f"{folder}/report.txt").read(), end="")
"""

main(lambda: moved_once(SCRIPT, "three", signal.SIGTERM))
