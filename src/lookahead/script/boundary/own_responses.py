"""A response from the script's own transport, whose parts are sent to the gateway as they are read."""

from __future__ import annotations

from collections import deque
from contextvars import copy_context

from lookahead.core.messages import Part
from lookahead.process import origin
from lookahead.process.threads import RLock, are_green, lock_to_wait_on
from lookahead.script.calls import idle_slots

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from lookahead.core.marks import Exchange
    from lookahead.script.replay.steps import Steps

_GLANCE = 0.005  # Between looks at what the other thread has read.


class OwnResponse:
    """It is read as the script asks. Its slot is free only at its end, so once that is wanted, a thread reads on."""

    def __init__(
        self, steps: Steps, exchange: Exchange, key: str, quota: str | None, put: Callable[[Part], None]
    ) -> None:
        """`quota` is the one of which the response holds a slot, if any."""
        self._steps, self._exchange, self._key, self._put = steps, exchange, key, put
        self._quota = None if are_green() else quota
        self._count = 0
        self._is_over = self._is_closed = self._reads_ahead = False
        self._ahead: deque[Part | BaseException] = deque()
        self._reading = lock_to_wait_on()
        self._closing = RLock()  # A collection may close it at any point.

    def __next__(self) -> Part:
        """After the last part that is saved, these are the rest of a response that is too large for that."""
        while not self._ahead:
            if self._reading.acquire(timeout=_GLANCE):
                try:
                    if not self._ahead:
                        self._ahead.append(self._read())
                finally:
                    self._reading.release()
        if isinstance(part := self._ahead.popleft(), BaseException):
            raise part
        if self._quota and not (self._is_over or part.number):
            self._context = copy_context()
            idle_slots.offer(self._quota, self._give_way)
        return part

    def close(self) -> None:
        with self._closing:
            self._is_closed, reads_ahead = True, self._reads_ahead
            self._put = lambda _: None
        if self._quota:
            idle_slots.withdraw(self._quota, self._give_way)
        if not reads_ahead:  # Otherwise that thread is inside it.
            self._exchange.close()

    def _read(self) -> Part:
        part = next(self._exchange)
        if not self._is_over:
            part, self._count = part._replace(key=self._key, number=self._count), self._count + 1
            self._is_over = part.last
            self._put(part)
        return part

    def _give_way(self) -> None:
        with self._closing:
            if self._is_closed or self._is_over:
                return
            self._reads_ahead = True
        with self._steps.quiet:
            origin.start_relay(self._context.run, self._read_ahead)

    def _read_ahead(self) -> None:
        while not (self._is_over or self._is_closed):
            with self._reading:
                try:
                    if not self._is_over:
                        self._ahead.append(self._read())
                except BaseException as error:
                    self._ahead.append(error)
                    break
        with self._closing:
            self._reads_ahead, is_closed = False, self._is_closed
        if is_closed:
            self._exchange.close()
