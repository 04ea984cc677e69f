"""Keeps the runtime's own waits, as for a slot in a quota, out of aiohttp's total timeout.

Other clients' timeouts are kept by whoever sends the request, so they begin only once it has left.
"""

from __future__ import annotations

import functools
import math
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import LEAST_DELAY
from lookahead.transport import stack
from lookahead.transport.places import Watch, places_of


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
            watch.pool = places_of(connector)
        return plain_connect(connector, req, *args, **kwargs)

    helpers.TimeoutHandle.timer, aiohttp.BaseConnector.connect = timer, connect
