"""A signal whose handler only returns voids the saved outcome of a command that ran to its end.

Trigger: `kill -HUP` (reload) or `kill -TERM` (set a flag, finish this item) to the script alone, while a command runs.
The command never gets the signal, exits 0, and the script uses its output. Then:
  finished: the run ends with 0, and `lookahead verify` says that it does not match its replay.
  pool: the command was on a pool's thread. The script makes more side effects, crashes later, and the resume parks.
  graceful: the script exits 1 after the item. The resume parks at the item that it had finished.
All pass at 86da5a3f. Promise: B6 (a consumed result is reused, and never asked again).
Cause: Stop.judge cuts each `was_running and heeds_stop` step even if no handler raised. `_cut_short` never takes that
back for another thread, and `finish` does not take it back at exit 0.
Fix: take all cuts back at exit 0; take a thread's back once main has made a side effect since; and let a command's
exit 0 stand if no handler raised and the signal cannot have reached the command.
"""
from moves import *

HEAD = PRE + '''import signal, posix
stop, C = [], "touch began; sleep 2; echo result"
signal.signal(signal.SIGHUP, lambda *_: None), signal.signal(signal.SIGTERM, lambda *_: stop.append(1))
'''
POOL = 'with ThreadPoolExecutor() as p: print(p.submit(sh, C).result())\npost("b"), post("c")\n'
CASES = {
    "finished": (1, POOL),
    "pool": (1, POOL + '"FIRST" in os.environ and posix.kill(posix.getpid(), 9)\npost("d")'),
    "graceful": (15, "for i in range(2):\n    say(C)\n    if stop: sys.exit(1)"),
}


def check(folder):
    bad, env = [], os.environ | {"LOOKAHEAD_IGNORE_VARIABLES": "FIRST"}
    for name, (number, text) in CASES.items():
        cwd = script(folder, name, HEAD + text).parent
        words = [LOOKAHEAD, "run", "--run-id", name, "agent.py", Server().url, name]
        first = subprocess.Popen(words, cwd=cwd, env=env | {"FIRST": "1"}, stdout=-1, stderr=-1)
        until((cwd / "began").exists, 30, "the command")
        CONTROL or first.send_signal(number)
        assert b"result" in first.communicate(timeout=30)[0]
        done = run(*(words if first.returncode else [LOOKAHEAD, "verify", name]), cwd=cwd, env=env)
        bad += [f"{name}: {said(done)[:170]}"] * bool(done.returncode)
    return bool(bad), "\n".join(bad) or "all resume or verify"


main(check)
