"""Runs the workloads on a real cluster, checks their answers, and keeps what each run's agent has said."""

import os
import random
import shutil
import signal
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from lookahead.bench import TOOLS, WORKLOADS, load, scripts_in
from lookahead.bench.arrivals import Arrival
from lookahead.bench.campaign import _realistic_env
from lookahead.cluster import control
from lookahead.core import wire
from lookahead.core.config import Quota
from lookahead.core.messages import Kept, Need
from replay import rig, tap

VERSION = 1
_RUNNER = "runner1"
_ARRIVAL_SECONDS = 2.0
_SLOTS_A_RUN = 8
_TIME_LIMIT = 1000


class Event(NamedTuple):
    at: float  # Seconds from the run's first.
    message: Any
    answered_at: float = 0.0  # For a `Need`.


class Run(NamedTuple):
    program: str
    events: list[Event]

    @property
    def seconds(self):
        return self.events[-1].at

    @property
    def calls(self):
        return sum(is_call(event.message) for event in self.events)


def is_call(message):
    """Tell whether the script waits for a node to send a request."""
    return type(message) is Need and message.request is not None


def record(path, workloads, copies, scale):
    """Write a recording of so many runs of each workload, with the realistic profile and no local work."""
    chosen = [script.name for script in scripts_in(WORKLOADS) if not workloads or script.stem in workloads] * copies
    if unknown := set(workloads) - {Path(name).stem for name in chosen}:
        sys.exit(f"there is no workload {unknown.pop()!r}")
    random.Random(0).shuffle(chosen)
    with rig.cluster_with_store(Quota(_SLOTS_A_RUN * len(chosen)), runners=1) as cluster, rig.simulator(scale) as sim:
        scripts = Path(shutil.copytree(WORKLOADS, Path(cluster.folder).with_name("scripts")))
        shutil.copy(TOOLS, scripts)
        notes = scripts.with_name("notes")
        control.start(cluster, rig.GATEWAY, rig.RELAY)
        with open(control.log_file(cluster, cluster.node(_RUNNER)), "w") as log:
            command = [sys.executable, "-m", tap.__name__, cluster.path, _RUNNER, notes]
            runner = subprocess.Popen(command, cwd=Path(__file__).parents[1], stderr=log, start_new_session=True)
        try:
            arrivals = [Arrival(n * _ARRIVAL_SECONDS * scale, scripts / it, f"task{n}") for n, it in enumerate(chosen)]
            _, outcomes = load.drive(
                load.Load(cluster.path, [sim.url], [_realistic_env(sim)], 0, 1, _TIME_LIMIT), arrivals
            )
            seconds = sum(psutil.Process(runner.pid).cpu_times()[:2]) / len(chosen)
        finally:
            os.killpg(runner.pid, signal.SIGKILL)
            runner.wait()
        print(f"A real script cost its runner's node process {seconds:.2f} s, with its agent and this recording.")
        if faults := [it.faults or "it was restarted" for it in outcomes if it.faults or it.attempts != 1]:
            sys.exit(f"a real run has gone wrong: {faults[0]}")
        events = _events_by_run(tap.notes_in(notes))
    runs = [(outcome.script, [tuple(event) for event in events[outcome.run]]) for outcome in outcomes]
    Path(path).write_bytes(wire.pack((VERSION, scale, runs)))


def read(path):
    """Return the scale of a recording's latencies, and its runs."""
    version, scale, runs = wire.unpack(Path(path).read_bytes())
    if version != VERSION:
        sys.exit(f"{path} is a recording of format {version}: make a new one")
    return scale, [Run(program, [Event(*fields) for fields in events]) for program, events in runs]


def _events_by_run(notes):
    said, saved_at = defaultdict(list), {}
    for run, at, message in notes:
        if type(message) is Kept:
            saved_at[run, message.key] = at
        else:
            said[run].append((at, message))

    def events_of(run):
        began = said[run][0][0]
        for at, message in said[run]:
            answered_at = max(at, saved_at.get((run, message.key), 0)) - began if is_call(message) else 0.0
            yield Event(at - began, message, answered_at)

    return {run: list(events_of(run)) for run in said}
