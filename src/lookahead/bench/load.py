"""Submitting runs on schedule, whether or not earlier ones have ended, and checking each one."""

from __future__ import annotations

import math
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import msgspec

from lookahead.bench import reruns
from lookahead.bench.arrivals import Arrival
from lookahead.bench.judge import judge, read_trace, without_trace
from lookahead.bench.waits import longest_stall, split
from lookahead.client import Client, Result
from lookahead.client.describe import describe
from lookahead.core import config
from lookahead.core.errors import UsageError
from lookahead.core.machine import allow_most_files
from lookahead.report.summary import used
from lookahead.sim.client import SimClient
from lookahead.store.base import Kind

_LEAD_SECONDS = 3.0  # For the worker processes to start.
_DRAIN_SECONDS = 120.0  # For a finished run's unwanted calls to end.
_ADDED_A_RUN = 8
_MOST_READ = 500  # Runs whose timelines are read. Reading all would put a load on the store that no user does.
_READ_SECONDS = 60.0
UNFINISHED = "it had not ended when --patience ran out"


class Load(NamedTuple):
    cluster: str
    simulators: Sequence[str]
    envs: Sequence[dict[str, str]]  # More variables for the runs that use each simulator.
    work: float
    workers: int
    time_limit: float
    sequential: bool = False
    patience: float | None = None  # After the last arrival, for the runs to end.
    unmarked: Sequence[Path] = ()  # The scripts that do not call `agent_tools`.
    instant_simulator: str = ""  # On which plain Python runs those, to judge them.


class Outcome(msgspec.Struct):
    """What became of one arrival. Times are seconds from the start of the load."""

    at: float
    script: str
    task: str
    run: str
    faults: list[str] = []
    late: float = 0.0  # How long after its time the generator submitted it. That counts in its wait.
    wait: float = 0.0
    attempts: int = 0
    first_call: float = 0.0
    calls: int = 0
    latency: float = 0.0  # Of its consumed calls and its stated local work, in sum.
    limit: float = 0.0  # The same with every branch foreseen and no quota. Side effects and local work stay in order.
    parts: dict[str, float] = {}  # Of its wait, if it was right: see `waits`.
    added: list[float] = []  # A sample of those that `waits.split` gives.
    stall: float = 0.0  # See `waits.longest_stall`.
    model_needed: float = 0.0
    model_spent: float = 0.0
    tokens_needed: int = 0
    tokens_billed: int = 0
    refused: int = 0
    host: str = ""  # Of its last runner. This and the next five are from its timeline, if that was read.
    spans: int = 0
    behind_guess: int = 0
    effects_held: int = 0
    quota_waits: list[float] = []
    saving: list[float] = []
    model_calls: list[tuple[float, float]] = []


def drive(load: Load, arrivals: Sequence[Arrival]) -> tuple[float, list[Outcome]]:
    """The Unix time at which the load started, and each arrival's outcome in order."""
    began, name = time.time() + _LEAD_SECONDS, f"bench-{os.urandom(4).hex()}"
    numbered = list(enumerate(arrivals))
    context = multiprocessing.get_context("spawn")
    watched, alive = context.Pipe(duplex=False)
    with ProcessPoolExecutor(load.workers, context, _end_with, (watched,)) as pool, watched, alive:
        work = partial(_work, load, name, began, math.ceil(len(arrivals) / _MOST_READ))
        shares = [pool.submit(work, numbered[n :: load.workers]) for n in range(load.workers)]
        outcomes = [outcome for share in shares for outcome in share.result()]
    return began, sorted(outcomes, key=lambda outcome: outcome.at)


def _end_with(parent: Connection) -> None:
    """Have this worker exit when its parent closes the pipe or dies, rather than wait for runs that nobody wants."""

    def watch() -> None:
        parent.poll(None)
        os._exit(0)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=watch, daemon=True).start()


def _work(load: Load, name: str, began: float, read_every: int, share: list[tuple[int, Arrival]]) -> list[Outcome]:
    """Only a run's end is bound by the load's patience. Each that has ended by then is judged."""
    allow_most_files()
    threading.stack_size(512 << 10)
    worker = _Worker(load, began, [arrival for _, arrival in share])
    threads, visits = ThreadPoolExecutor(len(share) or 1), []  # Those that still wait end with this process.
    for turn, (number, arrival) in enumerate(share):
        time.sleep(max(0.0, began + arrival.at - time.time()))
        visit = _Visit(number, arrival, f"{name}-{number}", turn % read_every == 0, Future(), Future())
        visits.append((visit, threads.submit(worker.attend, visit)))
    wait([visit.ended for visit, _ in visits], load.patience)
    judged = {visit.number: visit.judged for visit, _ in visits if visit.ended.done()}
    wait(judged.values())
    wait([whole for visit, whole in visits if visit.number in judged], load.patience and _READ_SECONDS)
    return [
        (whole if whole.done() else visit.judged).result() if visit.number in judged else visit.outcome(UNFINISHED)
        for visit, whole in visits
    ]


class _Visit(NamedTuple):
    """One arrival, and how far its worker has come with it."""

    number: int
    arrival: Arrival
    run: str
    is_read: bool
    ended: Future[None]
    judged: Future[Outcome]

    def outcome(self, *faults: str) -> Outcome:
        return Outcome(self.arrival.at, self.arrival.script.stem, self.arrival.task, self.run, [*faults])


class _Worker:
    def __init__(self, load: Load, began: float, arrivals: list[Arrival]) -> None:
        self._load, self._began = load, began
        self._client = Client(load.cluster)
        self._shipments = {script: self._client.pack(script) for script in {arrival.script for arrival in arrivals}}
        self._sims = [SimClient(url) for url in load.simulators]
        self._scales = [sim.stats()["scale"] for sim in self._sims]
        self._clocks_ahead = [sim.clock_ahead() for sim in self._sims]
        self._hosts = {node.name: node.host for node in config.load(load.cluster).nodes}
        self._replays = threading.Semaphore(2)

    def attend(self, visit: _Visit) -> Outcome:
        outcome = visit.outcome()
        try:
            try:
                result = self._run(outcome, visit)
            finally:
                visit.ended.set_result(None)
            self._check(outcome, visit.arrival, result, visit.number % len(self._sims))
        except (UsageError, TimeoutError) as error:
            outcome.faults.append(str(error))
        except BaseException as error:
            visit.judged.set_exception(error)
            raise
        visit.judged.set_result(outcome)
        if visit.is_read and not outcome.faults:
            with suppress(UsageError):
                return self._with_timeline(outcome)
        return outcome

    def _run(self, outcome: Outcome, visit: _Visit) -> Result:
        run, arrival, shard = visit.run, visit.arrival, visit.number % len(self._sims)
        env = self._sims[shard].env(run) | self._load.envs[shard]
        env |= {"AGENT_SCALE": str(self._scales[shard]), "AGENT_WORK": str(self._load.work), "AGENT_TRACE": "-"}
        is_unmarked = arrival.script in self._load.unmarked
        if is_unmarked:
            env = reruns.env_for(self._sims[shard], run)
        due = self._began + arrival.at
        outcome.late = time.time() - due
        result = self._client.run(
            self._shipments[arrival.script],
            [arrival.task],
            run_id=run,
            env=env,
            prefetch=reruns.marks_for(self._sims[shard]) if is_unmarked else (),
            sequential=self._load.sequential,
            time_limit=self._load.time_limit,
            line_buffered=False,
        )
        outcome.wait, outcome.attempts = time.time() - due, result.run.epoch
        return result

    def _check(self, outcome: Outcome, arrival: Arrival, result: Result, shard: int) -> None:
        sim, zero = self._sims[shard], self._began + self._clocks_ahead[shard]
        sim.wait_for(lambda log: all("end" in entry for entry in log), outcome.run, _DRAIN_SECONDS, pause=2.0)
        log = sim.log(outcome.run, forget=True)
        asked = [entry for entry in log if entry["tool"] == "ask" and entry["status"] != "refused"]
        outcome.model_calls = [(entry["start"] - zero, entry["end"] - zero) for entry in asked]
        outcome.refused = sum(entry["status"] == "refused" for entry in log)
        stdout, stderr = result.stdout.decode(errors="replace"), result.stderr.decode(errors="replace")
        if result.code or not log:
            reason = describe(result.run)["reason"] or without_trace(stderr)[-300:]
            outcome.faults.append(f"{result.run.state} with code {result.code}: {reason}")
            return
        outcome.first_call = log[0]["start"] - zero - arrival.at
        with self._replays:
            if is_unmarked := arrival.script in self._load.unmarked:
                instant = SimClient(self._load.instant_simulator)
                verdict = reruns.judge(arrival.script, [arrival.task], stdout, log, instant)
            else:
                work = self._load.work * self._scales[shard]
                verdict = judge(arrival.script, [arrival.task], stdout, stderr, log, skipped_work=work)
        if not (verdict.faults or is_unmarked):  # Only a trace tells where the time went.
            due, trace, ahead = self._began + arrival.at, read_trace(stderr), self._clocks_ahead[shard]
            outcome.parts, added = split(trace, verdict.served, due, due + outcome.wait, ahead)
            outcome.limit, outcome.added = verdict.ideal, added[:: len(added) // _ADDED_A_RUN + 1]
            outcome.stall = longest_stall(trace, verdict.served, due, due + outcome.wait, ahead)
        outcome.faults, outcome.calls, outcome.latency = verdict.faults, verdict.calls, verdict.plain
        outcome.model_needed, outcome.model_spent = verdict.model_needed, verdict.model_spent
        outcome.tokens_needed, outcome.tokens_billed = verdict.tokens_needed, sum(e.get("billed", 0) for e in log)

    def _with_timeline(self, outcome: Outcome) -> Outcome:
        places = self._client.record(outcome.run, [Kind.PLACE]).places
        consumed = [span for span in self._client.timeline(outcome.run) if used(span)]
        under_quota = [span for span in consumed if span.quota]
        return msgspec.structs.replace(
            outcome,
            host=self._hosts.get(places[max(places)].runner, "") if places else "",
            spans=len(consumed),
            quota_waits=[span.waited for span in under_quota if span.waited > 0],
            behind_guess=sum(span.behind_guess for span in under_quota),
            effects_held=sum(span.effect and span.behind_guess and not span.quota for span in consumed),
            saving=[span.saving for span in consumed],
        )
