"""What the script hears from a command that it has started comes in the recorded order.

A replayed command has all its output at once. So otherwise the first one started would be the first to end, and each
would beat a timeout that it had missed. An event loop gets each piece of output, and the exit, where it did before.
A thread is held at the end of its wait.
"""

from __future__ import annotations

import sys
from functools import partial
from time import monotonic

from lookahead.process import origin
from lookahead.script.calls import alarms
from lookahead.script.patches import wrap
from lookahead.script.threads import timers
from lookahead.script.threads.baton import LATER
from lookahead.script.threads.strands import Strand
from lookahead.script.threads.waiting import woke

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.replay.steps import Steps

_END, _EXIT = -1, 0  # In place of a number of bytes, and of a descriptor.
_PATIENCE = 10.0  # For the rest of a recorded piece. A command that runs again need not print as much.


def order_threads(steps: Steps, subprocess: Any) -> None:
    def wait(method: Any, /, *args: Any, **kwargs: Any) -> Any:
        if steps.detached or not origin.is_called_by_script():
            return method(*args, **kwargs)
        steps.order.baton.rest()
        try:
            return alarms.during(steps, partial(method, *args, **kwargs))
        finally:
            if steps.order.has_others or origin.other_threads():
                woke(steps, is_new=True)

    for name in "wait", "communicate", "__exit__":
        wrap(subprocess.Popen, name)(wait)


def order_tasks(steps: Steps, transports: Any, woken: Callable[[Any], None]) -> None:
    """`transports` is `asyncio.base_subprocess`. `woken` hears of each wait just before the loop does."""

    @wrap(transports.BaseSubprocessTransport, "__init__")
    def _(initialise: Any, transport: Any, loop: Any, *args: Any, **kwargs: Any) -> None:
        scope, strand = steps.scope.get(), steps.strands.current()
        if not (steps.detached or scope.is_unrecorded) and timers.is_scripts(sys._getframe(2), strand):
            name = strand.name, scope.number, strand.next("command", scope.number)
            transport._lookahead = [
                _Channel(steps, loop, scope.number, hash((*name, fd)), woken) for fd in (_EXIT, 1, 2)
            ]
        initialise(transport, loop, *args, **kwargs)

    @wrap(transports.BaseSubprocessTransport, "_process_exited")
    def _(exited: Any, transport: Any, code: int) -> None:
        channels = vars(transport).get("_lookahead")
        channels[_EXIT].end(partial(exited, transport, code)) if channels else exited(transport, code)

    @wrap(transports.ReadSubprocessPipeProto, "data_received")
    def _(received: Any, pipe: Any, data: bytes) -> None:
        channels = vars(pipe.proc).get("_lookahead")
        channels[pipe.fd].add(partial(received, pipe), data) if channels else received(pipe, data)

    @wrap(transports.ReadSubprocessPipeProto, "connection_lost")
    def _(lost: Any, pipe: Any, error: Exception | None) -> None:
        channels = vars(pipe.proc).get("_lookahead")
        channels[pipe.fd].end(partial(lost, pipe, error)) if channels else lost(pipe, error)


class _Channel:
    """A command's output, its errors or its exit. A piece's wait is named by the bytes that have come with it."""

    def __init__(self, steps: Steps, loop: Any, step: int, name: int, woken: Callable[[Any], None]) -> None:
        self._woken = woken
        self._steps, self._loop, self._step, self._strand = steps, loop, step, Strand(name)
        self._held, self._given = bytearray(), 0
        self._give: Callable[[bytes], object] | None = None  # Only while something is held, as it keeps the pipe alive.
        self._end: Callable[[], object] | None = None
        self._is_waiting, self._heard_at = False, 0.0

    def add(self, give: Callable[[bytes], object], data: bytes) -> None:
        self._give, self._heard_at = give, monotonic()
        self._held += data
        self._go_on()

    def end(self, end: Callable[[], object]) -> None:
        self._end = end
        self._go_on()

    def _go_on(self) -> None:
        if self._is_waiting or not (self._held or self._end):
            return
        order, name = self._steps.order, self._strand.name
        recorded: Any = order.first_of(name)
        size = recorded[-1] - self._given if recorded and recorded[-1] > self._given else len(self._held)
        if size > len(self._held) and not self._end and monotonic() < self._heard_at + _PATIENCE:
            self._loop.call_later(LATER, self._go_on)
            return
        size, self._is_waiting = min(size, len(self._held)), True
        wait = self._step, name, "command", self._given + size if size else _END
        ticks = order.wake_timer(wait, self._strand, 0, is_timeout=False, is_new=True)
        timers.in_turn(self._steps, self._loop, ticks, bool, partial(self._pass_on, wait, size))

    def _pass_on(self, wait: object, size: int) -> None:
        self._woken(wait)
        self._is_waiting = False
        if size and self._give:
            piece, self._given = bytes(self._held[:size]), self._given + size
            del self._held[:size]
            self._give(piece)
        elif end := self._end:
            self._end = None
            end()
        if not self._held:
            self._give = None
        if self._held or self._end:
            self._loop.call_soon(self._go_on)
