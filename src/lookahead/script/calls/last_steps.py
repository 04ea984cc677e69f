"""The calls that a script makes as an uncaught Ctrl-C unwinds it, as in a `finally` clause.

A resume goes on from before the Ctrl-C. Those calls cannot be taken back, and may have torn down what the rest of the
script needs. So the run parks first, and a settlement as not done takes them out of the record.
"""

from __future__ import annotations

import sys

from lookahead.core.threads import get_ident
from lookahead.script.files.cleanups import chain
from lookahead.script.journal import trail
from lookahead.script.journal.past import DIED, UNWINDS

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.interfaces import Runtime


class LastSteps:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._strands: set[int] = set()  # Those that have made a step with a Ctrl-C in flight.
        self._tasks: set[int] = set()  # A task's request is made by a thread, which has no exception.
        self._signals, self._went_on = 0, False  # How many had come then, and whether an ordinary step has followed.

    def before(self, step: Any) -> None:
        """The main thread, or one of its tasks, has come to a step."""
        runtime = self._runtime
        if not (signals := runtime.files.operations.endings.clean_up.signals):
            return
        if self._went_on and signals != self._signals:
            self._strands.clear()
        strand = runtime.scope.get().strand if step.ordered else runtime.strands.current().name
        if not (self._is_unwinding() if get_ident() == runtime.main_thread else strand in self._tasks):
            self._went_on = True
        elif (step.write or step.kind != trail.CROSSING) and strand not in self._strands:
            if is_first := not self._strands:
                self._signals, self._went_on = signals, False
            self._strands.add(strand)
            runtime.files.recorder.save()
            runtime.journal.add(trail.Input(0, -1, UNWINDS, (strand, step.shown, is_first)))

    def note_request(self) -> None:
        """A task is about to hand a request to its thread."""
        if self._runtime.files.operations.endings.clean_up.signals:
            task = self._runtime.strands.current().name
            self._tasks.add(task) if self._is_unwinding() else self._tasks.discard(task)

    def _is_unwinding(self) -> bool:
        """`asyncio.run` turns Ctrl-C into a cancellation. A generator that is closed sees nothing of it."""
        error = sys.exception() or getattr(sys, "last_value", None)  # The second, for exit handlers.
        if error and self._runtime.files.operations.endings.clean_up.is_interrupted:
            return True
        kinds = {kind.__name__ for _, kind in filter(None, chain(error))}
        return bool(kinds & {"KeyboardInterrupt", "CancelledError"})

    def finish(self) -> None:
        """The script has died of Ctrl-C."""
        is_same = self._signals == self._runtime.files.operations.endings.clean_up.signals
        if self._strands and (is_same or not self._went_on):
            self._runtime.journal.add(trail.Input(0, -1, DIED, None))


def park(runtime: Runtime, key: str, first: str) -> None:
    runtime.ends.park(
        f"the script made calls as Ctrl-C stopped it, beginning with {first}, and they cannot be taken back. Its last "
        "changes to files may stay too. If it can go on in spite of that, settle it as not done. It will make those "
        "calls again when it comes to them.",
        "",
        key,
    )
