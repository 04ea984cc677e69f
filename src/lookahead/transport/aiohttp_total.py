"""Keeps the runtime's own waits, as for a slot in a quota, out of aiohttp's total timeout.

Other clients' timeouts are kept by whoever sends the request, so they begin only once it has left.
"""

from __future__ import annotations

import functools
import math
from time import monotonic
from typing import Any
from weakref import ref

from lookahead.core import marks
from lookahead.core.messages import LEAST_DELAY
from lookahead.transport import Line, bridge, stack


class Watch:
    """What one request has done under its timer, over all its redirects."""

    def __init__(self) -> None:
        self.began = monotonic()
        self.connected: float | None = None  # When it got a place in its connector's pool.
        self.wire: Any = None
        self.lines: list[Line] = []

    def connect(self, wire: Any) -> None:
        self.wire, self.connected = ref(wire), self.connected or monotonic()

    @property
    def is_reading(self) -> bool:
        return bool(self.wire and (wire := self.wire()) and not wire.is_closing())

    def delay(self) -> float:
        now, keys = monotonic(), [line.key for line in self.lines if line.key]
        pooled = (self.connected or now) - self.began
        pooled *= pooled > LEAST_DELAY
        return bridge.delay_of(now - self.began, pooled, keys) if keys or pooled else 0.0


def watch_of(req: Any) -> Watch | None:
    return getattr(getattr(req, "_timer", None), "watch", None)


def hook(aiohttp: Any) -> None:
    helpers = aiohttp.helpers
    original = helpers.TimeoutHandle.timer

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

    helpers.TimeoutHandle.timer = timer
