"""Turns at a pool with a limit on connections, which scripts use as a throttle."""

from __future__ import annotations

import sys
from collections import deque

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable


def _unrecorded(take: Callable[[], bool]) -> bool | None:
    return take()


on_record: Callable[[Callable[[], bool]], bool | None] = _unrecorded
"""Gives what `take` does, or did in an earlier attempt. None says that the request is replayed, and needs no turn."""


class Turns:
    """First come, first served, as in httpcore. A semaphore lets the thread that has just left go first."""

    def __init__(self, count: int) -> None:
        self._free, self._change = count, sys.modules["threading"].Condition()
        self._waiting: deque[object] = deque()

    def take(self, timeout: float | None) -> bool:
        with self._change:
            self._waiting.append(ticket := object())
            try:
                is_taken = bool(self._change.wait_for(lambda: self._waiting.index(ticket) < self._free, timeout))
                self._free -= is_taken
                return is_taken
            finally:
                self._waiting.remove(ticket)
                self._change.notify_all()

    def release(self) -> None:
        with self._change:
            self._free += 1
            self._change.notify_all()
