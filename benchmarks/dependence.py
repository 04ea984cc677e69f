"""Which earlier results each call of a run truly depends on, found by running the script again with one result changed.

A call depends on a result if, for some other value of that result, the script does not make it with the same arguments.
A few values are tried, one result at a time, so a rare or joint cause can be missed.
"""

import contextlib
import json
import os
import runpy
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from random import Random

from lookahead.bench import WORKLOADS
from lookahead.sim.server import tool_work
from lookahead.sim.text import expand

OTHER_VALUES = 4


def needs_of(script, args, consumed):
    """For each of the simulator's log entries that a run consumed, the numbers of those that it depends on."""
    env = {"AGENT_WORK": "0", "PYTHONHASHSEED": "0"}
    command = [sys.executable, __file__, script, *args]
    done = subprocess.run(command, env=os.environ | env, input=json.dumps(consumed), capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{script} could not be run again: {done.stderr[-600:]}")
    return json.loads(done.stdout)


class _Answers:
    """Stands in for the tools. A call of the original run gets its result again, unless it is the `changed` one."""

    def __init__(self, consumed, changed, seed):
        self.made = set()
        self._consumed, self._changed, self._rng = consumed, changed, Random(f"{changed} {seed}")
        self._counts, self._files = Counter(), {}
        self._numbers = {self._key(entry["tool"], entry["args"]): number for number, entry in enumerate(consumed)}
        self._counts.clear()

    def _key(self, tool, args):
        call = json.dumps([tool, args], sort_keys=True)
        self._counts[call] += 1
        return call, self._counts[call]

    def __call__(self, tool, function, **args):
        number = self._numbers.get(self._key(tool, args), -1)
        self.made.add(number)
        new = expand(args["reply"], self._rng) if tool == "ask" else tool_work(tool, args, self._files, self._rng)()
        if number in (-1, self._changed) or (tool == "read_file" and args["path"] in self._files):
            return new
        result = json.loads(json.dumps(self._consumed[number]["result"]))
        if tool == "sandbox":
            self._files["sandbox.log"] = result["stdout"]
        return result


def _run(script, answers):
    import agent_tools

    agent_tools._traced = answers
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.chdir(folder),
        open(os.devnull, "w") as nowhere,
        contextlib.redirect_stdout(nowhere),
        contextlib.suppress(SystemExit),
    ):
        runpy.run_path(script, run_name="__main__")


def _made_in_fork(script, answers):
    """Nothing that one run changes reaches the next."""
    theirs, ours = os.pipe()[::-1]
    if not (child := os.fork()):
        try:
            _run(script, answers)
        finally:
            os.write(theirs, json.dumps([list(answers.made), list(sys.modules)]).encode())
            os._exit(0)
    os.close(theirs)
    with open(ours) as pipe:
        made, modules = json.load(pipe)
    os.waitpid(child, 0)
    return set(made), modules


def main():
    consumed, script = json.load(sys.stdin), sys.argv[1]
    del sys.argv[0]
    time.sleep = lambda seconds: None
    sys.path.insert(0, str(WORKLOADS))
    libraries = list(sys.path)
    sys.path.insert(0, folder := str(Path(script).parent))
    usual, modules = _made_in_fork(script, _Answers(consumed, None, 0))
    sys.path[:] = libraries
    for name in modules:  # So that the forks need not import them. The script's own are out of reach here.
        with contextlib.suppress(Exception):
            __import__(name)
    sys.path.insert(0, folder)
    needs = [[] for _ in consumed]
    for changed in range(len(consumed)):
        if consumed[changed]["tool"] in ("notify", "write_file"):
            continue
        runs = [_made_in_fork(script, _Answers(consumed, changed, seed))[0] for seed in range(OTHER_VALUES)]
        for number in usual - set.intersection(*runs):
            if number > changed:
                needs[number].append(changed)
    print(json.dumps(needs))


if __name__ == "__main__":
    main()
