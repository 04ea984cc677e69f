"""Counts what this gateway does, and saves the counts by interval, so that any gateway can show the whole fleet's."""

from __future__ import annotations

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

from lookahead.gateway.front.desk import Desk
from lookahead.report.summary import length, used
from lookahead.store.history import LEVELS, STEPS, History
from lookahead.store.record import Span
from lookahead.store.search import Search
from lookahead.web.fleet import Fleet

log = logging.getLogger(__name__)

_SAMPLE_SECONDS = 2.0
_LEVEL_SECONDS = 5.0
_FORGET_SECONDS = 600.0

TOTALS = {
    "running_seconds": "Time that runs spent running.",
    "saved_seconds": "Time that scripts would have waited for calls that were sent early.",
    "queue_wait_seconds": "Time that runs spent in the queue, counted when they leave it.",
    "quota_waited_seconds": "Time that scripts waited for quota.",
    "used_call_seconds": "Time in calls whose results were used.",
    "wasted_call_seconds": "Time in calls whose results were not used.",
    "used_tokens": "Tokens of model calls whose results were used.",
    "wasted_tokens": "Tokens of model calls whose results were not used.",
    "used_calls": "Calls whose results were used.",
    "runs_taken": "Runs that this gateway took, from a submit or from the queue.",
    "runs_succeeded": "Scripts that exited with code 0.",
    "runs_errored": "Scripts that exited with another code.",
}


class Figures(NamedTuple):
    """What operators ask about, for any stretch of time. A ratio is None if nothing lies under it."""

    speedup: float | None
    queue_wait: float | None  # Seconds for each run.
    quota_wait: float | None  # Seconds for each call.
    waste_time: float | None
    waste_tokens: float | None


def figures_of(totals: Mapping[str, float]) -> Figures:
    def ratio(top: str, bottom: str) -> float | None:
        return totals.get(top, 0.0) / totals[bottom] if totals.get(bottom) else None

    gain = ratio("saved_seconds", "running_seconds")
    return Figures(
        None if gain is None else 1 + gain,
        ratio("queue_wait_seconds", "runs_taken"),
        ratio("quota_waited_seconds", "used_calls"),
        ratio("wasted_call_seconds", "used_call_seconds"),
        ratio("wasted_tokens", "used_tokens"),
    )


class Activity:
    def __init__(self, desk: Desk, history: History, search: Search, fleet: Fleet) -> None:
        self._desk, self._history, self._search, self._fleet = desk, history, search, fleet
        self._calls: defaultdict[str, float] = defaultdict(float)
        self._sampled = dict.fromkeys(TOTALS, 0.0)
        self._intervals: defaultdict[tuple[int, int], dict[str, float]] = defaultdict(dict)
        self._unsaved: set[tuple[int, int]] = set()

    def observe(self, run: str, span: Span) -> None:
        kind = "used" if used(span) else "wasted"
        self._calls[f"{kind}_call_seconds"] += length(span)
        self._calls[f"{kind}_tokens"] += span.tokens
        self._calls["quota_waited_seconds"] += span.waited
        if used(span):
            self._calls["used_calls"] += 1

    def totals(self) -> dict[str, float]:
        """Since this gateway started."""
        known = {**self._calls, **self._desk.totals(), "saved_seconds": self._desk.hub.saved_seconds}
        return {name: known.get(name, 0.0) for name in TOTALS}

    async def run(self) -> None:
        """Counting goes on while the store is down, and what was counted is saved when it is back."""
        duties = {self._sample: _SAMPLE_SECONDS, self._save: _SAMPLE_SECONDS}
        duties |= {self._measure: _LEVEL_SECONDS, self._look_at_nodes: _LEVEL_SECONDS, self._tidy: _FORGET_SECONDS}
        async with asyncio.TaskGroup() as group:
            for duty, seconds in duties.items():
                group.create_task(_every(seconds, duty))

    async def save_now(self) -> None:
        await self._sample()
        await self._save()

    def _add(self, figures: Mapping[str, float]) -> None:
        now = int(time.time())
        for key in ((step, now - now % step) for step in STEPS):
            for name, value in figures.items():
                before = self._intervals[key].get(name, 0.0)
                after = max(before, value) if name in LEVELS else before + value
                if after != before:
                    self._intervals[key][name] = after
                    self._unsaved.add(key)

    async def _sample(self) -> None:
        before, self._sampled = self._sampled, self.totals()
        self._add({name: value - before[name] for name, value in self._sampled.items()})

    async def _save(self) -> None:
        keys, self._unsaved = self._unsaved, set()
        if keys:
            await self._history.note(self._desk.boot, {key: dict(self._intervals[key]) for key in keys})
        for step, start in self._intervals.keys() - self._unsaved:
            if start + 2 * step < time.time():
                del self._intervals[step, start]

    async def _measure(self) -> None:
        if self._desk.leads:
            backlog = await self._history.backlog()
            self._add({"queued": backlog.queued, "parked": backlog.parked})

    async def _look_at_nodes(self) -> None:
        if self._desk.leads:
            self._add({"sick": sum(not node.good for node in await self._fleet.nodes())})

    async def _tidy(self) -> None:
        await self._history.forget(time.time())
        while self._desk.leads and await self._search.fill_in():
            await asyncio.sleep(0.05)


async def _every(seconds: float, duty: Callable[[], Awaitable[None]]) -> None:
    await asyncio.sleep(_SAMPLE_SECONDS)
    while True:
        try:
            await duty()
        except Exception:
            log.exception("the web page's figures could not be kept up")
        await asyncio.sleep(seconds)
