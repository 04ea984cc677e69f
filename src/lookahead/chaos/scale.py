"""Three failures that matter at scale, at any size. Each acts one out on a cluster, and returns what was seen."""

from __future__ import annotations

import os
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise, product
from math import inf
from pathlib import Path
from typing import NamedTuple

from lookahead.chaos.controls import Operator
from lookahead.chaos.load import WORKLOAD, witness_env
from lookahead.chaos.record import Received, read_traces
from lookahead.client import Client
from lookahead.sim.client import SimClient
from lookahead.sim.state import Entry

VOTES = 7
PATIENCE_SECONDS = 600.0


def _wait(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_SECONDS:.0f} s for {what}")
        time.sleep(0.2)


class Stage:
    """A cluster, simulators that nothing else uses, and a folder for traces."""

    def __init__(self, cluster: Operator, sim: SimClient, folder: Path) -> None:
        self.cluster, self.sim, self.folder, self.client = cluster, sim, folder, Client(cluster.config)
        self._old_traces: set[Path] = set()

    def names(self, kind: str, count: int) -> list[str]:
        batch = os.urandom(3).hex()
        return [f"{kind}-{batch}-{number}" for number in range(count)]

    def submit(self, runs: Sequence[str], script: str, *args: object, sequential: bool = False) -> None:
        shipment = self.client.pack(str(WORKLOAD / script))

        def submit(run: str) -> None:
            env = witness_env(self.sim.url, run, self.folder / "traces")
            self.client.submit(shipment, list(map(str, args)), run_id=run, env=env, sequential=sequential)

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(submit, runs))

    def output(self, run: str) -> str:
        result = self.client.wait(run)
        if result.code:
            raise RuntimeError(f"{run} exited with {result.code}: {result.stderr.decode()} {result.run}")
        return result.stdout.decode()

    def cancel(self, runs: Sequence[str]) -> None:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self.client.cancel, runs))

    def logs(self) -> dict[str, list[Entry]]:
        logs = defaultdict(list)
        for entry in self.sim.log():
            logs[entry["run"]].append(entry)
        return logs

    def started(self, runs: Sequence[str]) -> None:
        _wait(lambda: set(runs) <= set(self.logs()), "each run's first call")

    def restarted(self, runs: Sequence[str], since: float) -> float:
        """Wait until each run has begun a trace after `since`, and return when the last one did."""
        began: dict[str, float] = {}

        def all_have() -> bool:
            for path in set((self.folder / "traces").iterdir()) - self._old_traces:
                if (written := path.stat().st_mtime) > since:
                    began.setdefault(path.name.partition("@")[0], written)
            return began.keys() >= set(runs)

        _wait(all_have, "the runs to start again")
        return max(began[run] for run in runs)

    def hit(self, runners: Sequence[str], number: int) -> float:
        self._old_traces = set((self.folder / "traces").iterdir())
        return self.cluster.signal(runners, number)

    def traces(self) -> dict[str, list[list[Received]]]:
        return read_traces(self.folder / "traces")


def _gaps(logs: dict[str, list[Entry]], chains: Sequence[str]) -> list[float]:
    """In a chain, the time between one answer and the next request: its wait for quota, and the runtime's costs."""
    return [following["start"] - one["end"] for run in chains for one, following in pairwise(logs[run])]


class Flood(NamedTuple):
    slowdowns: list[float]  # Of each chain, against a plain run of it.
    gaps: list[float]
    peak: int
    refused: int
    flood_calls: list[Entry]
    chain_calls: list[Entry]


def flood(stage: Stage, chains: int, length: int, wide: int, width: int, lead: float, eager: bool = False) -> Flood:
    """Chains run while `wide` scripts want `width` calls each. `eager` is first come, first served: all are needed.

    A chain's first call lasts `lead` seconds, in which the flood builds up, and is not timed.
    """
    env = os.environ | witness_env(stage.sim.url, "plain", stage.folder / "traces")
    plain = float(subprocess.check_output([sys.executable, "-B", WORKLOAD / "chain.py", str(length)], env=env))
    timed, others = stage.names("chain", chains), stage.names("wide", wide)
    for run in timed:
        stage.sim.script([{"seconds": lead}], run=run)
    stage.submit(timed, "chain.py", length)
    stage.started(timed)
    stage.submit(others, "wide.py", width, 10_000, "eager" if eager else "", sequential=eager)
    slowdowns = [float(stage.output(run)) / plain for run in timed]
    logs, stats = stage.logs(), stage.sim.stats()
    stage.cancel(others)
    calls = [[entry for run in runs for entry in logs[run]] for runs in (others, timed)]
    return Flood(slowdowns, _gaps(logs, timed), stats["peak"], stats["refused"], *calls)


def votes(stage: Stage, copies: int) -> tuple[int, list[str]]:
    """Kill the runner at every point in a loop of equal calls. Returns the number of runs, and what went wrong.

    A run stops after 0 to 7 votes, either between calls or inside one, with lookahead or without.
    """
    first, *others = stage.cluster.named("runner")
    stage.cluster.signal(others, signal.SIGKILL)
    go = stage.folder / "go"
    points: dict[str, tuple[int, bool]] = {}
    for point, inside, sequential in product(range(VOTES + 1), (False, True), (False, True)):
        runs = stage.names(f"votes{point}", copies if point < VOTES or not inside else 0)
        for run in runs if inside else ():
            stage.sim.script([200] * point + ["hold"] * (VOTES - point), run=run)
        stage.submit(runs, "votes.py", -1 if inside else point, go, sequential=sequential)
        points |= {run: (point, inside) for run in runs}

    def in_place() -> bool:
        logs, traces = stage.logs(), stage.traces()
        for run, (point, inside) in points.items():
            # Calls may reach the server out of order, so a held one can come earlier in the loop than `point`.
            if not (len(logs[run]) > point if inside else traces[run] and len(traces[run][0]) == point):
                return False
        return True

    _wait(in_place, "each run to reach its point in the loop")
    stage.cluster.start(others, wait=True)
    killed = stage.hit([first], signal.SIGKILL)
    stage.restarted(list(points), killed)
    go.touch()
    outputs: dict[str, str] = {}
    with ThreadPoolExecutor(1) as pool:
        finishing = pool.submit(lambda: outputs.update({run: stage.output(run) for run in points}))
        _wait(lambda: stage.sim.release() or finishing.done(), "the runs to end")  # type: ignore[func-returns-value]
        finishing.result()
    logs, traces = stage.logs(), stage.traces()
    stage.cluster.start([first], wait=True)
    faults = [(run, _vote_fault(outputs[run].splitlines(), traces[run], logs[run], killed)) for run in points]
    return len(points), [f"{run}: {fault}" for run, fault in faults if fault]


def _vote_fault(printed: list[str], attempts: list[list[Received]], log: list[Entry], killed: float) -> str | None:
    before, after = ([entry.result for entry in attempt] for attempt in sorted(attempts, key=len)[-2:])
    if after[: len(before)] != before:
        return f"it had {before}, and after the resume {after}"
    if printed != after or len(set(printed)) != VOTES or not set(printed) <= {entry.get("result") for entry in log}:
        return f"it printed {printed}, and received {after}"
    if (again := sum(entry["start"] > killed for entry in log)) > VOTES - len(before):
        return f"it had consumed {len(before)} votes, and asked for {again} more"
    return None


class Deaths(NamedTuple):
    guesses: int  # At the server when their scripts died.
    guesses_freed: float  # Seconds until the last of them was hung up on. Infinite if one never was.
    resumed: float  # Seconds until every script was running again.
    survivors_gaps: list[float]
    peak: int
    refused: int


def deaths(stage: Stage, scripts: int, width: int, chains: int, length: int, number: int) -> Deaths:
    """Half of the runners get signal `number`, while they hold `scripts` scripts whose calls the server is holding."""
    runners = stage.cluster.named("runner")
    victims, survivors = runners[::2], runners[1::2]
    stage.cluster.signal(survivors, signal.SIGKILL)
    doomed, timed = stage.names("doomed", scripts), stage.names("chain", chains)
    for run in doomed:
        stage.sim.script(["hold"] * width, run=run)
    stage.submit(doomed, "wide.py", width, 1)
    _wait(lambda: stage.sim.stats()["calls"] >= scripts * width, "the scripts' guesses")
    stage.started(doomed)
    stage.cluster.start(survivors, wait=True)
    stage.submit(timed, "chain.py", length)
    stage.started(timed)
    died = stage.hit(victims, number)
    resumed = stage.restarted(doomed, died) - died
    logs = stage.logs()
    held = [entry for run in doomed for entry in logs[run][:width] if entry["start"] < died < entry.get("end", inf)]
    guesses = [entry for entry in held if not entry["args"]["prompt"].endswith(" 0")]
    freed = max(entry.get("hung_up", inf) for entry in guesses) - died
    stage.sim.release()
    for run in doomed + timed:
        stage.output(run)
    stage.cluster.signal(victims, signal.SIGCONT)
    stage.cluster.start(victims, wait=True)
    unhurt = [run for run in timed if len(stage.traces()[run]) == 1]
    stats = stage.sim.stats()
    return Deaths(len(guesses), freed, resumed, _gaps(stage.logs(), unhurt), stats["peak"], stats["refused"])
