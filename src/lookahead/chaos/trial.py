"""One trial: a cluster of its own, load, and a seeded schedule of faults. It runs inside `machine.isolated`."""

from __future__ import annotations

import random
import sys
import time
from contextlib import nullcontext
from itertools import islice
from pathlib import Path

import msgspec

from lookahead.chaos import database, faults, staged
from lookahead.chaos.lab import Lab
from lookahead.chaos.load import Load
from lookahead.chaos.machine import ROUTER
from lookahead.chaos.record import Fault
from lookahead.core.config import Quota
from lookahead.core.errors import UsageError
from lookahead.sim.process import Simulator

LATENCY = {"ask": (0.3, 0.6, 0.1, 2.0), "read_file": 0.05, "write_file": 0.15, "notify": 0.15}
CALM_SECONDS = (2.0, 6.0)


class Trial(msgspec.Struct):
    folder: str
    seed: int
    patterns: tuple[str, ...]
    steps: int
    hold: tuple[float, float]
    doubles: float
    runners: int
    gateways: int
    clients: int
    quota: int
    cancellable: bool
    scripts: list[str]


def conduct(trial: Trial) -> None:
    folder = Path(trial.folder)
    usurps = any(faults.USURP in faults.matching(pattern) for pattern in trial.patterns)
    settings = {"lease_seconds": staged.LEASE_SECONDS} if usurps else {}
    lab = Lab(folder / "cluster", trial.runners, trial.gateways, Quota(trial.quota, trial.cancellable), **settings)
    lab.start(lab.roles)
    if unwell := lab.unwell():
        raise UsageError(f"{', '.join(unwell)} did not start: see {lab.folder / 'logs'}")
    hang_up = "at-once" if trial.cancellable else "never"
    with (
        Simulator(ROUTER, latency=LATENCY, quota=trial.quota, hang_up=hang_up, failure_rate=0.02) as sim,
        database.serving(ROUTER) if "ledger" in trial.scripts else nullcontext() as conninfo,
    ):
        lab.load = load = Load(lab.config, sim, folder, folder / "traces", trial.clients, trial.scripts, conninfo)
        lab.sim = sim
        injected, unwell = _inject(lab, trial, load)
        record = load.finish()
    record.faults, record.quota, record.unrecovered = injected, trial.quota, unwell or lab.unwell()
    record.refused -= lab.excused
    record.save(folder)


def _inject(lab: Lab, trial: Trial, load: Load) -> tuple[list[Fault], list[str]]:
    injected: list[Fault] = []
    began = time.time()
    steps = faults.schedule(trial.patterns, random.Random(trial.seed), trial.doubles)
    for number, step in enumerate(islice(steps, trial.steps)):
        rng = random.Random(f"{trial.seed}.{number}")
        calm, hold = rng.uniform(*CALM_SECONDS), rng.uniform(*trial.hold)
        # A fault in an idle cluster shows nothing, and no store survives losing two disks before one is rebuilt.
        if not load.moving():
            return injected, ["the load"]
        if faults.comes_alone(step[0]) and (unwell := lab.unwell()):
            return injected, unwell
        time.sleep(calm)
        aimed, start = faults.aim(lab, step, rng), time.time()
        what = " and ".join(f"{name} ({' '.join(nodes)})" for name, nodes in aimed)
        print(f"{start - began:5.0f} s  {what} for {hold:.0f} s", file=sys.stderr, flush=True)
        faults.inject(lab, aimed, hold)
        for name, nodes in aimed:
            roles, addresses = [lab.roles[node] for node in nodes], [lab.machines[node].address for node in nodes]
            injected.append(Fault(name, nodes, roles, start, time.time(), addresses))
    return injected, [] if load.moving() else ["the load"]


if __name__ == "__main__":
    try:
        conduct(msgspec.json.decode(sys.argv[1], type=Trial))
    except UsageError as error:
        sys.exit(f"lookahead: {error}")
