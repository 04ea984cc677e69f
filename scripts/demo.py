"""Run a script against the simulators under plain Python and under lookahead, and compare the two."""

import os
import subprocess
import sys
import time
from pathlib import Path

from lookahead.sim.process import Simulator

SCALE = 0.25


def timed(title, command, env):
    print(f"\n$ {title}", flush=True)
    began, lines = time.monotonic(), []
    with subprocess.Popen(command, env=os.environ | env, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout:
            print(line, end="", flush=True)
            lines.append(line)
    if process.returncode:
        sys.exit(f"{title} exited with {process.returncode}")
    return time.monotonic() - began, lines


def main(arguments):
    *options, script = arguments or [os.path.relpath(Path(__file__).parents[1] / "examples" / "quickstart.py")]
    print(f"The model is simulated, at {SCALE:.0%} of real latency. Its answers are made-up words.")
    with Simulator(scale=SCALE, output="seeded") as sim:
        direct = {"no_proxy": "127.0.0.1", "NO_PROXY": "127.0.0.1", "PYTHONUNBUFFERED": "1"}
        plain, expected = timed(f"python {script}", [sys.executable, script], sim.env("plain") | direct)
        command = ["lookahead", "run", *options, script]
        ahead, output = timed(" ".join(command), [sys.executable, "-m", *command], sim.env("ahead") | direct)
    print(f"\nplain Python {plain:5.1f} s\nlookahead    {ahead:5.1f} s   {plain / ahead:.1f}x")
    if output != expected:
        sys.exit("The outputs DIFFER.")
    print("The outputs are equal.")


if __name__ == "__main__":
    main(sys.argv[1:])
