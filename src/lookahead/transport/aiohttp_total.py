"""Keeps the runtime's own waits, as for a slot in a quota, out of aiohttp's total timeout.

Other clients' timeouts are kept by whoever sends the request, so they begin only once it has left.
"""

from __future__ import annotations

import functools
import math
from collections import deque
from collections.abc import Iterable
from time import monotonic
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import LEAST_DELAY
from lookahead.transport import Line, bridge, stack

_POOL = "_lookahead_places"
_MOST_PLACES = 256


class Place:
    """One exchange's hold on a place in its connector's pool."""

    def __init__(self, connector: Any) -> None:
        self.line: Line | None = None
        self.left_at, self._key = math.inf, ""
        _places_of(connector).append(self)

    @property
    def key(self) -> str:
        return self.line.key if self.line else self._key

    def leave(self) -> None:
        self.left_at, self._key, self.line = monotonic(), self.key, None


def _places_of(connector: Any) -> deque[Place]:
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
        pooled = (self.connected or monotonic()) - self.began
        keys, ahead = ([one.key for one in places if one.key] for places in (self.own, self._ahead()))
        return bridge.delay_of(keys, pooled, ahead) if keys or ahead else 0.0

    def _ahead(self) -> list[Place]:
        """Those that held the pool's places while it waited for one."""
        if (self.connected or monotonic()) - self.began < LEAST_DELAY:
            return []
        return [place for place in self.pool if place.left_at > self.began]


def watch_of(req: Any) -> Watch | None:
    return getattr(getattr(req, "_timer", None), "watch", None)


def hook(aiohttp: Any) -> None:
    helpers = aiohttp.helpers
    original, plain_connect = helpers.TimeoutHandle.timer, aiohttp.BaseConnector.connect

    class TimerContext(helpers.TimerContext):  # type: ignore[name-defined, misc]
        _credit = 0.0

        def timeout(self) -> None:
            if self._cancelled or (self._credit and not (self._tasks or self.watch.is_reading)):
                return  # The request has ended while its timer was drawn out.
            owed = self.watch.delay() - self._credit if marks.runtime and not stack.in_shadow() else 0.0
            if owed < LEAST_DELAY / 10:
                return super().timeout()  # type: ignore[no-any-return]
            self._credit += owed
            (rest := helpers.TimeoutHandle(self._loop, owed, math.inf)).register(self.timeout)
            rest.start()

    @functools.wraps(original)
    def timer(handle: Any) -> Any:
        if marks.runtime is None or not (handle._timeout and handle._timeout > 0):
            return original(handle)
        context = TimerContext(handle._loop)
        context.watch = Watch()
        handle.register(context.timeout)
        return context

    @functools.wraps(plain_connect)
    def connect(connector: Any, req: Any, *args: Any, **kwargs: Any) -> Any:
        if (watch := watch_of(req)) and watch.connected is None:
            watch.pool = _places_of(connector)
        return plain_connect(connector, req, *args, **kwargs)

    helpers.TimeoutHandle.timer, aiohttp.BaseConnector.connect = timer, connect
