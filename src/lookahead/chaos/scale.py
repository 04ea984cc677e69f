"""Failures that matter at scale, at any size. Each acts one out on a cluster, and returns what was seen."""

from __future__ import annotations

import os
import signal
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import pairwise, product
from pathlib import Path
from typing import Any, NamedTuple

from lookahead.chaos.controls import Operator
from lookahead.chaos.load import WORKLOAD, witness_env
from lookahead.chaos.record import Received, read_traces
from lookahead.client import Client
from lookahead.client.gateways import Gateways
from lookahead.core.config import load
from lookahead.core.polling import holds_within
from lookahead.sim.client import SimClient
from lookahead.sim.state import Entry

VOTES = 7
PATIENCE_SECONDS = 600.0


def wait_for(condition: Callable[[], object], what: str) -> None:
    if not holds_within(PATIENCE_SECONDS, condition, 0.2):
        raise TimeoutError(f"waited {PATIENCE_SECONDS:.0f} s for {what}")


class Stage:
    """A cluster, simulators that nothing else uses, and a folder for traces."""

    def __init__(self, cluster: Operator, sim: SimClient, folder: Path) -> None:
        self.cluster, self.sim, self.folder, self.client = cluster, sim, folder, Client(cluster.config)
        self.config = load(cluster.config)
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

    def release_until_ended(self, runs: Sequence[str]) -> dict[str, str]:
        """Let every held call go on, now and later. Returns each run's output."""
        with ThreadPoolExecutor(16) as pool:
            outputs = {run: pool.submit(self.output, run) for run in runs}

            def all_ended() -> bool:
                self.sim.release()
                return all(output.done() for output in outputs.values())

            wait_for(all_ended, "the runs to end")
            return {run: output.result() for run, output in outputs.items()}

    def cancel(self, runs: Sequence[str]) -> None:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self.client.cancel, runs))

    def logs(self) -> dict[str, list[Entry]]:
        logs = defaultdict(list)
        for entry in self.sim.log():
            logs[entry["run"]].append(entry)
        return logs

    def ask_gateways(self, operation: str, subject: str) -> list[Any]:
        """Each gateway's own answer."""
        alone = [self.config._replace(nodes=(node,)) for node in self.config.of_role("gateway")]
        return [Gateways(config).ask(operation, subject) for config in alone]

    def waits(self, runs: Sequence[str]) -> list[float]:
        """How long each needed call of these runs that had to wait for quota did, as the gateways recorded it."""
        return [span.waited for run in runs for span in self.client.timeline(run) if span.waited]

    def started(self, runs: Sequence[str]) -> None:
        wait_for(lambda: set(runs) <= set(self.logs()), "each run's first call")

    def restarted(self, runs: Sequence[str], since: float) -> float:
        """Wait until each run has begun a trace after `since`, and return when the last one did."""
        began: dict[str, float] = {}

        def all_have() -> bool:
            for path in set((self.folder / "traces").iterdir()) - self._old_traces:
                if (written := path.stat().st_mtime) > since:
                    began.setdefault(path.name.partition("@")[0], written)
            return began.keys() >= set(runs)

        wait_for(all_have, "the runs to start again")
        return max(began[run] for run in runs)

    def hit(self, runners: Sequence[str], number: int) -> float:
        self._old_traces = set((self.folder / "traces").iterdir())
        return self.cluster.signal(runners, number)

    def traces(self) -> dict[str, list[list[Received]]]:
        return read_traces(self.folder / "traces")


def gaps(logs: dict[str, list[Entry]], chains: Sequence[str]) -> list[float]:
    """In a chain, the time between one answer and the next request: its wait for quota, and the runtime's costs."""
    return [following["start"] - one["end"] for run in chains for one, following in pairwise(logs[run])]


class Flood(NamedTuple):
    plain: float  # Seconds.
    slowdowns: list[float]  # Of each chain, against a plain run of it.
    gaps: list[float]
    waits: list[float]  # Of the chains' calls.
    own_gaps: list[float]  # The part of each gap from the gateway's receiving an answer to its sending the next call.
    wanted: list[int]  # Slots that all calls wanted, every two seconds until the first chain ended.
    peak: int
    refused: int
    flood_calls: list[Entry]
    chain_calls: list[Entry]


def flood(stage: Stage, chains: int, length: int, wide: int, width: int, lead: float, eager: bool = False) -> Flood:
    """Chains run while `wide` scripts want `width` calls each. `eager` is first come, first served: all are needed.

    A chain's first call lasts `lead` seconds, in which the flood builds up, and is not timed.
    """
    env = os.environ | witness_env(stage.sim.url, "plain", stage.folder / "traces")
    stage.sim.script([{"seconds": 0}], run="plain")
    plain = float(subprocess.check_output([sys.executable, "-B", WORKLOAD / "chain.py", str(length)], env=env))
    timed, others = stage.names("chain", chains), stage.names("wide", wide)
    for run in timed:
        stage.sim.script([{"seconds": lead}], run=run)
    stage.submit(timed, "chain.py", length)
    stage.started(timed)
    stage.submit(others, "wide.py", width, 10_000, "eager" if eager else "", sequential=eager)
    wanted = []
    with ThreadPoolExecutor(1) as waiter:
        first = waiter.submit(stage.output, timed[0])
        while not wait([first], timeout=2).done:
            pools = [pool for pool in stage.ask_gateways("quota", "model")[0] if pool["kind"] == "slots"]
            wanted.append(sum(gateway["guesses"] for pool in pools for gateway in pool["gateways"]))
    slowdowns = [float(stage.output(run)) / plain for run in timed]
    logs, stats = stage.logs(), stage.sim.stats()
    stage.cancel(others)
    calls = [[entry for run in runs for entry in logs[run]] for runs in (others, timed)]
    timelines = [sorted(stage.client.timeline(run), key=lambda span: span.started) for run in timed]
    own_gaps = [following.started - one.ended for spans in timelines for one, following in pairwise(spans)]
    delays = gaps(logs, timed), stage.waits(timed), own_gaps
    return Flood(plain, slowdowns, *delays, wanted, stats["peak"], stats["refused"], *calls)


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

    wait_for(in_place, "each run to reach its point in the loop")
    stage.cluster.start(others, wait=True)
    killed = stage.hit([first], signal.SIGKILL)
    stage.restarted(list(points), killed)
    go.touch()
    outputs = stage.release_until_ended(list(points))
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
