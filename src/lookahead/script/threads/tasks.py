"""A task's request is made by a thread of its own, but it is the task that has to go on in the recorded order."""

from __future__ import annotations

from lookahead.script.threads import errands
from lookahead.script.threads.waiting import await_out, sit_out

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.calls.last_steps import LastSteps
    from lookahead.script.ordering.waits import Waits
    from lookahead.script.replay.steps import Steps


class Errand:
    """One request of a task's. It takes the place of `transport.bridge.Errand`."""

    def __init__(self, steps: Steps, waits: Waits, last_steps: LastSteps, woken: Callable[[Any], None]) -> None:
        """`woken` hears of each wait that the task has ended."""
        self._woken = woken
        self._steps, self._become_task = steps, steps.strands.successor()
        self._share_watch = waits.lend()
        self.owed: list[tuple[Any, bool, bool]] = []  # The waits that only the thread has ended so far.
        self._step, self._trips = 0, 0
        last_steps.note_request()

    def take_over(self) -> None:
        self._become_task()
        self._share_watch()
        errands.current.set(self)

    async def go_on(self) -> None:
        steps, owed, self.owed = self._steps, self.owed, []
        if owed:
            self._step = owed[0][0][0]
        elif self._step:  # The thread has brought the response's end, or its failure.
            self._trips += 1
            owed = [((self._step, "end", self._trips), steps.scope.get().replaying, True)]
        for wait in owed if not steps.detached else ():
            await await_out(steps.order.wake(*wait, is_idle=False))
            self._woken(wait[0])


def wake(steps: Steps, wait: tuple[object, ...], is_replaying: bool, is_new: bool) -> None:
    """A part of a response has come."""
    if errand := errands.current.get():
        errand.owed.append((wait, is_replaying, is_new))
    else:
        sit_out(steps.order.wake(wait, is_replaying, is_new, is_idle=False))
