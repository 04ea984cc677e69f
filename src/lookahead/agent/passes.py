"""The agent's side of one snapshot: it has passes run, and keeps track of the local work that they start."""

from __future__ import annotations

import os
from collections import defaultdict

from lookahead.agent.knowledge import Knowledge
from lookahead.agent.peers import Peer
from lookahead.shadow.processes.protocol import Computed, Facts, Findings, Renew, StandIns, Step

_MOST_WORKERS = 16


class Passes:
    def __init__(self, snapshot: Peer, knowledge: Knowledge) -> None:
        self.snapshot, self._knowledge = snapshot, knowledge
        self.process: Peer | None = None
        self.is_running = False
        self.reuses = 0  # Earlier passes in the process of the latest one.
        self._untold = Facts.none()  # What the snapshot has not heard.
        self._step: Step | None = None  # Waiting for a process.

    def start(
        self,
        written: int,
        round_: int,
        window: int,
        busy: tuple[str, ...],
        workers: int,
        stand_ins: StandIns | None = None,
        least_share: float = 0.0,
    ) -> None:
        knowledge = self._knowledge
        news = knowledge.take_news()
        if stand_ins is None:
            knowledge.fall_asleep()
        self._untold.absorb(news)
        self.is_running = True
        step = Step(news, written, round_, window, busy, workers, stand_ins, least_share)
        if self.process:
            self.reuses += 1
            return self.process.send(step)
        self.snapshot.send(Renew(self._untold, tuple(knowledge.functions), tuple(knowledge.modules)))
        self._untold, self._step, self.reuses = Facts.none(), step._replace(facts=Facts.none()), 0

    def joined(self, process: Peer) -> None:
        if self._step and process.snapshot == self.snapshot.snapshot:
            self.process = process
            process.send(self._step)
            self._step = None

    def reported(self, report: Findings, may_reuse: bool) -> None:
        self.is_running = False
        if self.process and (report.is_last or not may_reuse):
            self.process.close()  # It ends once its local work is done.
            self.process = None


class LocalWork:
    """Heavy computations that are under way, in batches that each have some workers."""

    def __init__(self) -> None:
        self._batches: list[tuple[set[str], int, Peer]] = []
        self._pieces: defaultdict[str, bytes] = defaultdict(bytes)
        self.cpu, self._done = 0.0, 0

    def add(self, report: Findings, snapshot: Peer) -> None:
        if report.workers:
            self._batches.append((set(report.jobs), report.workers, snapshot))

    def busy(self) -> tuple[str, ...]:
        return tuple(name for names, _, _ in self._batches for name in names)

    def typical(self) -> float:
        return self.cpu / max(1, self._done)

    def snapshots(self) -> list[Peer]:
        return [snapshot for _, _, snapshot in self._batches]

    def free_workers(self) -> int:
        working = sum(min(workers, len(names)) for names, workers, _ in self._batches)
        return max(0, min(_MOST_WORKERS, len(os.sched_getaffinity(0))) - working)

    def take(self, computed: Computed, knowledge: Knowledge) -> None:
        if computed.more:
            self._pieces[computed.name] += computed.value or b""
            return
        self.cpu, self._done = self.cpu + computed.cpu, self._done + 1
        for names, _, _ in self._batches:
            names.discard(computed.name)
        self._batches = [batch for batch in self._batches if batch[0]]
        if computed.reaches_tools:
            knowledge.learn(Facts.none()._replace(weights={computed.reaches_tools: "calls"}))
        knowledge.add_value(computed.name, computed.value and self._pieces.pop(computed.name, b"") + computed.value)

    def abandon(self) -> None:
        """No worker is left, so what they had will not come."""
        self._batches.clear()
