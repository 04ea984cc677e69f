"""Clients that keep submitting scripts to a cluster, and write down what each was told."""

from __future__ import annotations

import os
import shutil
import subprocess
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec
from itertools import count, cycle
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil

from lookahead.chaos import database
from lookahead.chaos.check import EFFECTS
from lookahead.chaos.controls import LOOKAHEAD
from lookahead.chaos.record import Answer, Record, Run, Served
from lookahead.client import Client, UnknownRun, Unreachable
from lookahead.core.errors import PARKED, UsageError
from lookahead.core.parking import names_no_call
from lookahead.core.superseded import SUPERSEDED
from lookahead.sim.client import SimClient

WORKLOAD = Path(__file__).with_name("workload")
STEPS = 3
SCRIPTS = {
    "errand": (),
    "streams": ("openai", "anthropic"),
    "coder": ("pytest", "git"),
    "checkpoints": (),
    "ledger": ("database",),
    "pool": (),
    "builder": (),
}
"""The scripts of the load, and the packages, programs or servers that each needs."""
UNREACHABLE = Unreachable.exit_code
PATIENCE_SECONDS = 180.0
"""How long a cluster with no fault in force has to get going again, and to finish its runs."""


def choose(wanted: Sequence[str], has_database: bool) -> list[str]:
    """The scripts to submit in turn. By default every second one is the errand, and the rest are all that can run."""

    def lacks(script: str) -> list[str]:
        have = {"database": has_database, "git": shutil.which("git")}
        return [need for need in SCRIPTS[script] if not (have[need] if need in have else find_spec(need))]

    for script in wanted:
        if missing := lacks(script):
            remedy = "give --database" if missing == ["database"] else f"install {' and '.join(missing)}"
            raise UsageError(f"the script {script} cannot run here: {remedy}, or leave it out")
    others = [script for script in SCRIPTS if script != "errand" and not lacks(script)]
    return list(wanted) or [script for other in others for script in ("errand", other)]


def witness_env(url: str, run: str, traces: Path) -> dict[str, str]:
    return {"WITNESS_URL": url, "WITNESS_RUN": run, "WITNESS_TRACES": str(traces)}


class Attempt(NamedTuple):
    runner: str
    pid: int
    trace: Path

    def received(self) -> int:
        """How many results its trace has."""
        return self.trace.read_text().count("\n") - 1

    def has_ended(self) -> bool:
        try:
            return bool(psutil.Process(self.pid).status() == psutil.STATUS_ZOMBIE)
        except psutil.NoSuchProcess:
            return True


class Cued:
    """A run of `cued.py`, whose runner shares this machine's files and process ids."""

    def __init__(self, name: str, run: Run, traces: Path) -> None:
        self.name, self._run, self._traces = name, run, traces

    def attempts(self) -> list[Attempt]:
        """Oldest first."""
        traces = sorted(self._traces.glob(f"{self.name}@*.jsonl"), key=os.path.getmtime)
        places = [trace.stem.partition("@")[2].rpartition("-") for trace in traces]
        return [Attempt(runner, int(pid), trace) for (runner, _, pid), trace in zip(places, traces, strict=True)]

    def is_waiting(self) -> bool:
        """Whether its latest attempt has been given its first result."""
        return any(attempt.received() > 0 for attempt in self.attempts()[-1:])

    def is_past_its_effect(self) -> bool:
        return any('"tool": "notify"' in attempt.trace.read_text() for attempt in self.attempts())

    def cue(self) -> None:
        self._traces.mkdir(exist_ok=True)
        (self._traces / f"{self.name}.cue").symlink_to(os.urandom(4).hex())

    def has_finished(self) -> bool:
        return any(answer.code == 0 for answer in self._run.answers)


class Load:
    """Starts at once. Each client waits for one run at a time. `traces` is a path on the runners' machines."""

    def __init__(
        self,
        cluster: str,
        sim: SimClient,
        folder: Path,
        traces: Path,
        clients: int,
        scripts: Sequence[str],
        conninfo: str | None,
    ) -> None:
        self._cluster, self._sim, self._traces, self._conninfo = cluster, sim, traces, conninfo
        self._turns = cycle(scripts)
        if conninfo:
            database.prepare(conninfo)
        self._scripts = folder / "script"
        shutil.copytree(WORKLOAD, self._scripts, ignore=shutil.ignore_patterns("__pycache__"))
        self._names = (f"chaos-{batch}-{number}" for batch in [os.urandom(3).hex()] for number in count())
        self._lock = threading.Lock()
        self._runs: dict[str, Run] = {}
        self._finished = threading.Event()
        self._stopping = False
        self._deadline = float("inf")
        self._clients = [threading.Thread(target=self._keep_submitting, daemon=True) for _ in range(clients)]
        for client in self._clients:
            client.start()

    def moving(self) -> bool:
        """Wait for the next run to finish, and say whether one did."""
        self._finished.clear()
        return self._finished.wait(PATIENCE_SECONDS)

    def cued(self, first: str) -> Cued:
        """Submit one run of `cued.py`, with a client of its own."""
        name = self._add("cued.py", first)
        self._clients.append(threading.Thread(target=self._await, args=[name], daemon=True))
        self._clients[-1].start()
        return Cued(name, self._runs[name], self._traces)

    def finish(self) -> Record:
        """Call this once no fault is in force: it lets the runs end, and settles those that parked."""
        self._stopping, self._deadline = True, time.monotonic() + PATIENCE_SECONDS
        for client in self._clients:
            client.join()
        self._deadline = time.monotonic() + PATIENCE_SECONDS
        with ThreadPoolExecutor(len(self._clients)) as pool:
            list(pool.map(self._settle, self._runs))
            list(pool.map(self._reread, self._runs))
        for entry in self._sim.log():
            if entry["run"] in self._runs:
                self._runs[entry["run"]].served.append(msgspec.convert(entry, Served))
        for name, run in self._runs.items():
            if self._conninfo and run.script == "ledger.py":
                run.rows = database.entries(self._conninfo, name)
        stats = self._sim.stats()
        return Record(self._runs, peak=stats["peak"], refused=stats["refused"])

    def _keep_submitting(self) -> None:
        while not self._stopping:
            self._await(self._add(f"{next(self._turns)}.py", str(STEPS)))

    def _add(self, script: str, argument: str) -> str:
        with self._lock:
            name = next(self._names)
            self._runs[name] = Run(script, [name, argument])
        return name

    def _await(self, name: str) -> None:
        """A client that could not reach the cluster submits the same id again."""
        run = self._runs[name]
        env = witness_env(self._sim.url, name, self._traces) | {"WITNESS_DATABASE": self._conninfo or ""}
        options = [f"--env={key}={value}" for key, value in env.items() if value]
        command = ["submit", "--cluster", self._cluster, "--run-id", name, *options, "--wait"]
        while True:
            if any(answer.stdout or answer.code == PARKED for answer in run.answers):
                run.was_lost |= not self._is_known(name)  # The submit would start it anew, and so hide the loss.
            run.answers.append(answer := self._answer([*command, str(self._scripts / run.script), *run.args]))
            if answer.code != UNREACHABLE or time.monotonic() > self._deadline:
                break
            time.sleep(1)
        if answer.code not in (None, UNREACHABLE, PARKED):
            self._finished.set()

    def _is_known(self, name: str) -> bool:
        while time.monotonic() < self._deadline:
            try:
                return bool(Client(self._cluster).show(name))
            except UnknownRun:
                return False
            except Unreachable:
                time.sleep(1)
        return True

    def _answer(self, arguments: list[str]) -> Answer:
        began = time.time()
        pipe = subprocess.PIPE
        with subprocess.Popen([*LOOKAHEAD, *arguments], stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe) as process:
            while True:
                try:
                    stdout, stderr = process.communicate(timeout=1)
                    break
                except subprocess.TimeoutExpired:
                    if time.monotonic() > self._deadline:
                        process.kill()
        code = process.returncode if process.returncode >= 0 else None
        return Answer(code, stdout.decode(errors="replace"), stderr.decode(errors="replace"), began, time.time())

    def _settle(self, name: str) -> None:
        """Do as an operator would: look the side effect up at its server by its call id, and say what happened."""
        run, client = self._runs[name], Client(self._cluster)
        if run.answers[-1].code != PARKED:
            return
        ending = client.show(name).ending
        if self._conninfo and ending and ending.park and ending.park.key and "commit" in ending.park.reason:
            shown = len(run.answers[-1].stdout.splitlines())  # It prints a line after each commit.
            done = any(batch == shown for batch, *_ in database.entries(self._conninfo, name))
            client.settle(name, done and not names_no_call(ending.park.key), None)
        elif ending and ending.park:  # Otherwise the outcome has turned up since.
            if not (ending.park.key and ending.park.call_id):
                return
            log = self._sim.log(name)
            sent = [call for call in log if call["tool"] in EFFECTS and call["args"]["id"] == ending.park.call_id]
            place = int(ending.park.key.split(".")[2])
            done = place < len(sent)
            client.settle(name, done, msgspec.json.encode(sent[place]["result"]).decode() if done else None)
        self._await(name)

    def _reread(self, name: str) -> None:
        run, began = self._runs[name], time.time()
        if run.answers[-1].code in (None, UNREACHABLE, PARKED):
            return
        try:
            client = Client(self._cluster)
            ending, (stdout, stderr) = client.show(name).ending, client.logs(name)
            run.superseded = [*ending.notes.get(SUPERSEDED[1], ())] if ending else []
            run.reread = Answer(ending and ending.code, stdout.decode(), stderr.decode(), began, time.time())
        except UsageError as error:
            run.reread = Answer(None, "", str(error), began, time.time())
