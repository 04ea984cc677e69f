"""Runs a command while it pauses the command's processes at seeded moments, and crowds its cores.

    python scripts/stall.py --seed 1 -- pytest -n 4 tests/shadow

A test that fails only so depends on real time. A busy machine slows all processes alike, so their order mostly holds.
A pause of one changes the order, and looks to the runtime like a wait in C code, as a stall in the kernel does.

Only descendants of the command are paused, by SIGSTOP. One that the test stops meanwhile stays stopped, but a test
that traces a process may fail for no fault of its own.
"""

import argparse
import contextlib
import ctypes
import math
import os
import random
import signal
import subprocess
import sys
import time

from lookahead.process import proc

PR_SET_CHILD_SUBREAPER = 36
SHORTEST_PAUSE = 0.06  # Just over what the runtime takes for a wait.
SPINS = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"


def computing_descendants(pid):
    """Yield those that are on a core or waiting for one. To pause one that sleeps would seldom change anything."""
    for thread in proc.threads(pid):
        for child in proc.children(thread):
            if any(proc.status(own)[:1] == [b"R"] for own in proc.threads(child)):
                yield child
            yield from computing_descendants(child)


def reap(command):
    """Wait for the orphans that have ended. Return the command's exit code, if it has ended too."""
    while (ended := os.waitpid(-1, os.WNOHANG))[0]:
        if ended[0] == command.pid:
            return os.waitstatus_to_exitcode(ended[1])
    return None


def was_stopped_again(pid):
    """A SIGSTOP for a process that is stopped already stays pending."""
    with open(f"/proc/{pid}/status") as lines:
        status = dict(line.partition(":\t")[::2] for line in lines)
    return status["State"][0] == "T" and int(status["ShdPnd"], 16) >> (signal.SIGSTOP - 1) & 1


def go_on(pid, handle):
    with contextlib.suppress(ProcessLookupError, FileNotFoundError):
        if not was_stopped_again(pid):
            signal.pidfd_send_signal(handle, signal.SIGCONT)
    os.close(handle)


def stall(command, spared, options):
    """Pause processes until the command ends, and return its exit code and the number of pauses."""
    draw, paused, count = random.Random(options.seed), {}, 0
    next_pause = time.monotonic() if options.rate else math.inf
    try:
        while (code := reap(command)) is None:
            now = time.monotonic()
            for pid in [pid for pid, (_, until) in paused.items() if until <= now]:
                go_on(pid, paused.pop(pid)[0])
            if now >= next_pause:
                next_pause, which = now + draw.expovariate(options.rate), draw.random()
                seconds = SHORTEST_PAUSE * (options.longest / SHORTEST_PAUSE) ** draw.random()
                if pids := [pid for pid in computing_descendants(os.getpid()) if pid not in spared | paused.keys()]:
                    with contextlib.suppress(ProcessLookupError):
                        handle = os.pidfd_open(pid := pids[int(which * len(pids))])
                        paused[pid] = handle, now + seconds
                        signal.pidfd_send_signal(handle, signal.SIGSTOP)
                        count += 1
            time.sleep(0.01)
        return code, count
    finally:
        for pid, (handle, _) in paused.items():
            go_on(pid, handle)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rate", type=float, default=4, help="pauses a second, in all (default: 4)")
    parser.add_argument("--longest", type=float, default=1, help="seconds of the longest pause (default: 1)")
    parser.add_argument("--crowd", type=int, default=0, help="busy processes to run beside the command")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):  # Sidecars and shadows leave their parents.
        sys.exit("cannot adopt orphans: this needs Linux")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that no process is left paused.
    crowd = [subprocess.Popen([sys.executable, "-c", SPINS]) for _ in range(options.crowd)]
    code, count = stall(subprocess.Popen(options.command), {process.pid for process in crowd}, options)
    print(f"{count} pauses, with seed {options.seed}", file=sys.stderr)
    sys.exit(code if code >= 0 else 128 - code)


if __name__ == "__main__":
    main()
