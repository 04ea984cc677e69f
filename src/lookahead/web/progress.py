"""How far a batch has come, when it will end, and what its runs failed of.

Runs that were submitted one by one are followed too. Those of one script and submitter make a series.
"""

from __future__ import annotations

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import urlencode

from lookahead.client.failures import Failure
from lookahead.core.api import Refused, UnknownRun
from lookahead.gateway.front.desk import Desk
from lookahead.store.base import Run
from lookahead.store.batches import FAILURES, STDERR_TAIL, BatchStatus
from lookahead.store.endings import ACTIVE, error_of, outcome_of
from lookahead.store.recent import Recent
from lookahead.web.render import VIEWER

MOST_RUNS = 2000  # Of those outside a batch, only the newest are read.
MOST_FAILURES = 500
_PACE_SECONDS = 600.0  # The estimated end goes by the pace over this long.
_BREAK_SECONDS = 300.0  # A series is over once none of its runs has been active for this long.
_ERRORS_SECONDS = 2.0  # For reading them. A page must not fail with the bucket that has the sealed runs.
_ERRORS_KEPT = 10 * MOST_FAILURES


class Progress(NamedTuple):
    """A batch, or a series of runs."""

    name: str  # The batch's, or the script's.
    link: str
    submitter: str
    submitted: float
    state: str
    counts: Mapping[str, int]  # Its runs, by outcome.
    size: int
    ended_lately: int
    resumed: float = 0.0  # The time before this says nothing of its pace.

    @property
    def left(self) -> int:
        return sum(self.counts.get(state, 0) for state in ACTIVE)

    @property
    def done(self) -> int:
        """Its runs that have come to an end by themselves, well or not."""
        return self.counts.get("succeeded", 0) + self.failures

    @property
    def failures(self) -> int:
        return sum(self.counts.get(outcome, 0) for outcome in FAILURES)

    def seconds_left(self, now: float) -> float | None:
        """Estimate the time to its end. That is None unless it is running, and some run has ended lately."""
        if not (self.left and self.ended_lately):
            return None
        return self.left * min(_PACE_SECONDS, now - max(self.submitted, self.resumed)) / self.ended_lately


def series_of(runs: Iterable[Run], now: float) -> list[Progress]:
    """Sort runs into series, the latest first."""
    chains: defaultdict[tuple[str, str], list[list[Run]]] = defaultdict(list)
    busy_until: dict[tuple[str, str], float] = {}
    for run in sorted(runs, key=lambda run: run.submitted):
        key = run.script, run.submitter
        if run.submitted > busy_until.get(key, 0.0) + _BREAK_SECONDS:
            chains[key].append([])
        chains[key][-1].append(run)
        busy_until[key] = max(busy_until.get(key, 0.0), now if run.state in ACTIVE else run.ended or run.submitted)
    found = [_series(members, now) for chain in chains.values() for members in chain]
    return sorted(found, key=lambda series: -series.submitted)


def _series(runs: Sequence[Run], now: float) -> Progress:
    first, counts = runs[0], Counter(map(outcome_of, runs))
    lately = sum(run.state in ("finished", "failed") and (run.ended or 0.0) > now - _PACE_SECONDS for run in runs)
    state = "running" if any(counts[state] for state in ACTIVE) else "finished"
    link = "/runs?" + urlencode({"q": first.script, "in": "script"}, errors="replace")
    return Progress(first.script, link, first.submitter, first.submitted, state, counts, len(runs), lately)


class Follower:
    """Reads only what the `VIEWER` may see."""

    def __init__(self, desk: Desk, recent: Recent) -> None:
        self._desk, self._recent = desk, recent
        self._errors: dict[tuple[str, str, int], str] = {}  # Each takes a query, and a page asks again and again.

    async def batches(self, limit: int) -> list[Progress]:
        """Return the newest batches, and then as many older ones that are still running."""
        store, team = self._desk.batches.store, VIEWER.get().only_team
        found = {batch.name: batch for batch in await store.newest(limit, team)}
        for name in [going.name for going in await store.going(team) if going.name not in found][:limit]:
            with suppress(UnknownRun):
                found[name] = await store.status(name)
        return await self.progress_of([*found.values()])

    async def progress_of(self, batches: Sequence[BatchStatus]) -> list[Progress]:
        lately = await self._recent.ended_by_batch(_PACE_SECONDS) if any(it.is_active for it in batches) else {}
        found = []
        for batch in batches:
            name = VIEWER.get().shown(batch.name)
            link = "/batch?" + urlencode({"name": name})
            facts = batch.submitter, batch.submitted, batch.state, batch.counts, batch.size
            found.append(Progress(name, link, *facts, *lately.get(batch.name, (0, 0.0))))
        return found

    async def series(self) -> list[Progress]:
        return series_of(await self._recent.outside_batches(MOST_RUNS, VIEWER.get().only_team), time.time())

    async def failures(self, batch: str | None) -> list[Failure]:
        """Return the first failures of a batch, or the latest of the runs that are in none."""
        if batch is None:
            runs = await self._recent.outside_batches(MOST_RUNS, VIEWER.get().only_team)
        else:
            runs = await self._recent.failed_in(batch, MOST_FAILURES)
        failed = [run for run in runs if outcome_of(run) in FAILURES][:MOST_FAILURES]
        errors = {run.id: error_of(run, b"") or run.state for run in failed}
        with suppress(TimeoutError):
            async with asyncio.timeout(_ERRORS_SECONDS if self._desk.store.bucket else None):
                for run in failed:
                    with suppress(Refused):
                        errors[run.id] = await self._error(run)
        return [Failure(run, errors[run.id]) for run in failed]

    async def _error(self, run: Run) -> str:
        if outcome_of(run) != "errored":
            return error_of(run, b"") or run.state
        if (key := (run.id, run.turn, run.epoch)) not in self._errors:
            _, stderr = await self._desk.store.tail(run.id, 2, STDERR_TAIL)
            if len(self._errors) >= _ERRORS_KEPT:
                del self._errors[next(iter(self._errors))]
            self._errors[key] = error_of(run, stderr) or run.state
        return self._errors[key]
