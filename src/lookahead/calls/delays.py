"""For how long a run's needed calls waited at the gateway before they left: for a slot, a pause or another try.

A stream whose start is kept from the script counts as having left that much later. The script is also told when each
call was needed and answered here, from which it works out how long the ways there and back have taken.
"""

from __future__ import annotations

import builtins
import math
import time
from collections.abc import Mapping

from lookahead.calls.early_streams import MOMENT, seems_sent_at
from lookahead.calls.flight import Flight
from lookahead.calls.question import Question
from lookahead.core.identity import OF_PROCESS
from lookahead.core.messages import LEAST_DELAY, SERVED, UNDER_WAY

_MOST_KEPT = 4096


class Delays:
    def __init__(self, calls: Mapping[str, Question[Flight]]) -> None:
        self._calls = calls
        self._ended: dict[str, tuple[float, float, float]] = {}  # When each of the latest was needed, left and ended.
        self._served: dict[str, tuple[float, float]] = {}  # When each of the latest was needed and answered.

    def ended(self, call: Question[Flight]) -> None:
        if served := _served(call):
            self._served[call.key] = served
            if len(self._served) > _MOST_KEPT:
                del self._served[next(iter(self._served))]
        was_on_time = call.flight and call.flight.began_early  # Its head start has made up for a moment's hold.
        if call.needed_at is not None and (seconds := _of(call)) > (MOMENT + LEAST_DELAY if was_on_time else 0):
            self._ended[call.key] = call.needed_at, call.needed_at + seconds, time.time()
            if len(self._ended) > _MOST_KEPT:
                del self._ended[next(iter(self._ended))]

    def answer(self, question: str) -> float:
        """It has the keys of a request's exchanges, its wait for a place in its pool, and the keys that held those.

        That wait is ours only as far as they were delayed.
        """
        own, pooled, ahead = question.split("|")
        return self._sum(own) + min(float(pooled), self._sum(ahead))

    def list(self, keys: str) -> bytes:
        """Give a line for each of these calls that has waited: its key, and how long ago its three times were."""
        now = time.time()
        ends = tuple(f"-{key.removeprefix(OF_PROCESS)}" for key in keys.split() if key.startswith(OF_PROCESS))
        workers = {key for key in (*self._calls, *self._ended) if key.endswith(ends)} if ends else ()
        found: builtins.list[tuple[str, tuple[float, ...]]] = []
        found += [(key, times) for key in (*keys.split(), *workers) if (times := self._times(key))]
        for key in keys.split():
            if served := _served(self._calls[key]) if key in self._calls else self._served.get(key):
                found.append((SERVED.decode() + key, served))
        for key, call in self._calls.items() if UNDER_WAY in keys.split() else ():
            if call.needed_at is not None and call.flight and call.flight.started and not call.done:
                found.append((key, (call.needed_at, call.needed_at + _of(call), math.inf)))
        return "".join(f"\n{key} " + " ".join(f"{now - at:f}" for at in times) for key, times in found).encode()

    def _times(self, key: str) -> tuple[float, float, float] | None:
        if (call := self._calls.get(key)) is None:
            return self._ended.get(key)
        if call.needed_at is None or not _of(call):
            return None
        return call.needed_at, (call.flight and seems_sent_at(call.flight)) or math.inf, math.inf

    def _sum(self, keys: str) -> float:
        return sum(min(times[1], time.time()) - times[0] for times in map(self._times, keys.split()) if times)


def _served(call: Question[Flight]) -> tuple[float, float] | None:
    if call.needed_at is None or not call.flight:
        return None
    return call.needed_at, (call.done and call.flight.ended_at) or math.inf


def _of(call: Question[Flight]) -> float:
    if call.needed_at is None or (call.done and not call.flight):
        return 0.0
    seconds = ((call.flight and seems_sent_at(call.flight)) or time.time()) - call.needed_at
    return seconds if seconds > LEAST_DELAY else 0.0
