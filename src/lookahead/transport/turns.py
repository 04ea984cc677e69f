"""Turns at a pool with a limit on connections, which scripts use as a throttle."""

from __future__ import annotations

import sys
from collections import deque
from functools import partial

from lookahead import transport
from lookahead.core.messages import LEAST_DELAY
from lookahead.transport.places import Place, Watch, places_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable, Iterator


def _unrecorded(take: Callable[[], bool]) -> bool | None:
    return take()


on_record: Callable[[Callable[[], bool]], bool | None] = _unrecorded
"""Gives what `take` does, or did in an earlier attempt. None says that the request is replayed, and needs no turn."""


def timeouts(client: object, first: float | None) -> Iterator[float | None]:
    """Yield a pool's timeout, and then the time for which those ahead have meanwhile waited for us, as for a slot."""
    watch, credit = Watch(), 0.0
    watch.pool = places_of(client)
    yield first
    while (owed := watch.delay() - credit) > LEAST_DELAY / 10:
        credit += owed
        yield owed


def place_at(client: object) -> Place:
    """Return the place of the request that is about to be made."""
    place = Place(client)
    place.line = transport.Line()
    transport.keyless.set(place.line)
    return place


class Turns:
    """First come, first served, as in httpcore. A semaphore lets the thread that has just left go first."""

    def __init__(self, count: int) -> None:
        self._free, self._change = count, sys.modules["threading"].Condition()
        self._waiting: deque[object] = deque()

    def take(self, timeouts: Iterable[float | None]) -> bool:
        with self._change:
            self._waiting.append(ticket := object())
            try:
                wait = partial(self._change.wait_for, lambda: self._waiting.index(ticket) < self._free)
                is_taken = any(map(wait, timeouts))
                self._free -= is_taken
                return is_taken
            finally:
                self._waiting.remove(ticket)
                self._change.notify_all()

    def release(self) -> None:
        with self._change:
            self._free += 1
            self._change.notify_all()
