"""For how long a run's needed calls waited at the gateway before they left: for a slot, a pause or another try."""

from __future__ import annotations

import time
from collections.abc import Mapping

from lookahead.core.messages import LEAST_DELAY
from lookahead.gateway.flight import Flight
from lookahead.gateway.interfaces import FlightOwner

_MOST_KEPT = 1024


class Delays:
    def __init__(self, calls: Mapping[str, FlightOwner[Flight]]) -> None:
        self._calls = calls
        self._ended: dict[str, float] = {}  # The latest calls that had one, by key.

    def ended(self, call: FlightOwner[Flight]) -> None:
        if seconds := _of(call):
            self._ended[call.key] = seconds
            if len(self._ended) > _MOST_KEPT:
                del self._ended[next(iter(self._ended))]

    def answer(self, question: str) -> float:
        """It has the keys of a request's exchanges, its wait for a place in its pool, and the keys that held those.

        That wait is ours only as far as they were delayed.
        """
        own, pooled, ahead = question.split("|")
        return self._sum(own) + min(float(pooled), self._sum(ahead))

    def _sum(self, keys: str) -> float:
        return sum(_of(self._calls[key]) if key in self._calls else self._ended.get(key, 0.0) for key in keys.split())


def _of(call: FlightOwner[Flight]) -> float:
    if call.needed_at is None or (call.done and not call.flight):
        return 0.0
    seconds = ((call.flight and call.flight.started) or time.time()) - call.needed_at
    return seconds if seconds > LEAST_DELAY else 0.0
