"""A task's request is made by a thread of its own, but it is the task that has to go on in the recorded order."""

from __future__ import annotations

from _contextvars import ContextVar

from lookahead.script.calls.wrappers import await_out, sit_out

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.interfaces import Runtime

_errand: ContextVar[Errand | None] = ContextVar("lookahead.errand", default=None)


class Errand:
    """One request of a task's. It takes the place of `transport.bridge.Errand`."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime, self._become_task = runtime, runtime.strands.successor()
        self._share_watch = runtime.waits.lend()
        self.owed: list[tuple[Any, bool, bool]] = []  # The waits that only the thread has ended so far.
        self._step, self._trips = 0, 0
        runtime.last_steps.note_request()

    def take_over(self) -> None:
        self._become_task()
        self._share_watch()
        _errand.set(self)

    async def go_on(self) -> None:
        runtime, owed, self.owed = self._runtime, self.owed, []
        if owed:
            self._step = owed[0][0][0]
        elif self._step:  # The thread has brought the response's end, or its failure.
            self._trips += 1
            owed = [((self._step, "end", self._trips), runtime.scope.get().replaying, True)]
        for wait in owed if not runtime.detached else ():
            await await_out(runtime.order.wake(*wait, is_idle=False))


def wake(runtime: Runtime, wait: tuple[object, ...], is_replaying: bool, is_new: bool) -> None:
    """A part of a response has come."""
    if errand := _errand.get():
        errand.owed.append((wait, is_replaying, is_new))
    else:
        sit_out(runtime.order.wake(wait, is_replaying, is_new, is_idle=False))
