"""Who has held the places of a client's pool, and so how much of a wait for one was spent waiting for us."""

from __future__ import annotations

import math
from collections import deque
from time import monotonic

from lookahead.core import breaks
from lookahead.core.messages import LEAST_DELAY

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable
    from typing import Any

    from lookahead.transport import Line

_POOL = "_lookahead_places"
_MOST_PLACES = 256


class Place:
    """One exchange's hold on a place in its connector's pool."""

    def __init__(self, connector: Any) -> None:
        self.line: Line | None = None
        self.taken_at, self.left_at, self._key = monotonic(), math.inf, ""
        places_of(connector).append(self)

    @property
    def key(self) -> str:
        return self.line.key if self.line else self._key

    def leave(self) -> None:
        self.left_at, self._key, self.line = monotonic(), self.key, None


def places_of(connector: Any) -> deque[Place]:
    return vars(connector).setdefault(_POOL, deque(maxlen=_MOST_PLACES))  # type: ignore[no-any-return]


class Watch:
    """What one request has done under its timer, over all its redirects."""

    def __init__(self) -> None:
        self.began = monotonic()
        self.connected: float | None = None  # When it first got a place in the pool.
        self.own: list[Place] = []
        self.pool: Iterable[Place] = ()

    def connect(self) -> None:
        if self.connected is None:
            self.pool = self._ahead()
            self.connected = monotonic()

    @property
    def is_reading(self) -> bool:
        return bool(self.own) and self.own[-1].left_at == math.inf

    def delay(self) -> float:
        """Its waits at a gateway come on top of all its time before the last stall or move."""
        waited = self._waited()
        return waited and waited + max(0.0, breaks.ended_at - self.began)

    def _waited(self) -> float:
        from lookahead.transport.bridge import delay_of

        pooled = (self.connected or monotonic()) - self.began
        keys, ahead = ([one.key for one in places if one.key] for places in (self.own, self._ahead()))
        if len(places := self._ahead()) < _MOST_PLACES:
            return delay_of(keys, pooled, ahead) if keys or ahead else 0.0
        known = max(LEAST_DELAY, self.began + pooled - places[0].taken_at)  # Those before are taken to be like these.
        return delay_of(keys, 0.0, []) + delay_of([], known, ahead) * pooled / known

    def _ahead(self) -> list[Place]:
        """Those that held the pool's places while it waited for one."""
        if (self.connected or monotonic()) - self.began < LEAST_DELAY:
            return []
        return [place for place in list(self.pool) if place.left_at > self.began]
