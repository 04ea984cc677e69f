"""Running scripts under plain Python and under lookahead, against a simulator."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from importlib.util import cache_from_source
from pathlib import Path
from typing import NamedTuple

from lookahead.bench import TOOLS
from lookahead.bench.scratch import await_sidecars
from lookahead.sim.client import most_at_once as overlap
from lookahead.sim.settings import EFFECTS
from support.stalls import launcher

__all__ = ["LOOKAHEAD", "NO_STALLS", "Outcome", "Scripts", "overlap"]

LOOKAHEAD = (sys.executable, "-m", "lookahead")
# Tests make the attempts of one run go different ways by these variables.
STEERING = "STOP FIRST HANGS SIGNAL KILLS GO FAIL FAILS MEANWHILE NAP WAIT WAITS BY BANNER LACKING FULL"
# A line that does for a script on a cluster what the mark `no_stalls` does for a local run.
NO_STALLS = (
    "from lookahead.script.ordering import brief_waits as _brief, waits as _waits; "
    "_waits._BLOCKED, _brief.has_waited_since = 100, lambda *_: False"
)


class Outcome(NamedTuple):
    code: int
    stdout: str
    stderr: str
    seconds: float
    run: str  # Its name in the simulator's log.
    cwd: Path


class Scripts:
    """Each command gets a fresh working folder and a fresh name in the simulator's log, unless it is given one."""

    def __init__(self, root, sim, changes):
        """`lookahead run` gets these `changes`, as in `stalls.launcher`."""
        self.sim, self.changes = sim, dict(changes)
        self._root = root
        self.folder, self.state_now, self._tools = root / "scripts", root / "state", root / "tools"
        for folder in (self.folder, self._tools):
            folder.mkdir()
        (self._tools / TOOLS.name).write_bytes(TOOLS.read_bytes())
        self._started = []

    def write(self, source, name="script.py"):
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(textwrap.dedent(source).lstrip("\n"))
        # Python would take a module's old bytecode for good, if its text has the same length and second.
        Path(cache_from_source(path)).unlink(missing_ok=True)
        return path

    def env(self, run):
        path = os.pathsep.join(filter(None, [str(self._tools), os.environ.get("PYTHONPATH")]))
        own = {"LOOKAHEAD_STATE": str(self.state_now), "LOOKAHEAD_IGNORE_VARIABLES": STEERING, "PYTHONPATH": path}
        return os.environ | self.sim.env(run) | own

    def start(self, *arguments, program=None, env=None, run=None, cwd=None, **popen):
        program = program or (launcher(self.changes) if self.changes and arguments[:1] == ("run",) else LOOKAHEAD)
        run, cwd = run or uuid.uuid4().hex, Path(cwd or tempfile.mkdtemp(dir=self._root, prefix="cwd-"))
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        process = subprocess.Popen(
            [*program, *map(str, arguments)],
            env=self.env(run) | (env or {}),
            cwd=cwd,
            **{"text": True, "start_new_session": True, **pipes, **popen},
        )
        process.run, process.cwd = run, cwd
        self._started.append(process)
        return process

    def cli(self, *arguments, stdin="", timeout=120, **how):
        began = time.monotonic()
        process = self.start(*arguments, **how)
        stdout, stderr = process.communicate(stdin, timeout)
        return Outcome(process.returncode, stdout, stderr, time.monotonic() - began, process.run, process.cwd)

    def plain(self, script, *arguments, **how):
        return self.cli(script, *arguments, program=[sys.executable], **how)

    def ahead(self, script, *arguments, options=(), together=0, run=None, **how):
        """The first `together` model calls are held until all of them have come, so they overlap at any speed."""
        run = run or uuid.uuid4().hex
        if not together:
            return self.cli("run", *options, script, *arguments, run=run, **how)
        self.sim.script(["hold"] * together, tool="ask", run=run)
        with ThreadPoolExecutor(1) as pool:
            outcome = pool.submit(self.ahead, script, *arguments, options=options, run=run, **how)
            try:
                self.sim.wait_for(lambda log: outcome.done() or sum(e["tool"] == "ask" for e in log) >= together, run)
            finally:
                self.sim.release()
            return outcome.result()

    def submit(self, cluster, script, *arguments, options=(), env=None, run=None, **how):
        """`submit --wait`, with the workloads' tools put beside the script."""
        run = run or uuid.uuid4().hex
        if not (tools := Path(script).with_name(TOOLS.name)).exists():
            tools.write_bytes(TOOLS.read_bytes())
        shipped = [f"--env={name}={value}" for name, value in (self.sim.env(run) | (env or {})).items()]
        command = ["submit", "--cluster", cluster.config, "--wait", *shipped, *options, script, *arguments]
        return self.cli(*command, run=run, **how)

    def same(self, script, *arguments, options=(), together=0, **how):
        """Assert that lookahead changes nothing about a script with seeded answers, and return its outcome."""
        plain = self.plain(script, *arguments, **how)
        ahead = self.ahead(script, *arguments, options=options, together=together, **how)
        assert (ahead.stdout, ahead.code) == (plain.stdout, plain.code), ahead.stderr + plain.stderr
        assert self.effects(ahead) == self.effects(plain)
        return ahead

    @property
    def state(self):
        """The state folder, once the sidecars of the scripts that have ended have written their last."""
        await_sidecars(self.state_now)
        return self.state_now

    def stored(self):
        return [*self.state.rglob("*")]

    def calls(self, outcome, tool=None):
        return [entry for entry in self.sim.log(outcome.run) if tool in (None, entry["tool"])]

    def effects(self, outcome):
        return [(entry["tool"], entry["args"]) for entry in self.calls(outcome) if entry["tool"] in EFFECTS]

    def close(self):
        for process in self._started:
            with contextlib.suppress(OSError), process:
                if process.poll() is None:
                    process.kill()
                    os.killpg(process.pid, signal.SIGKILL)
