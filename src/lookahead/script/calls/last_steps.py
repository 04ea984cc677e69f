"""The calls that a script makes as an uncaught Ctrl-C unwinds it, as in a `finally` clause.

A resume goes on from before the Ctrl-C. Those calls cannot be taken back, and may have torn down what the rest of the
script needs. So the run parks first, and a settlement as not done takes them out of the record.
"""

from __future__ import annotations

import sys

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
        self._signals, self._went_on = 0, False  # How many had come then, and whether an ordinary step has followed.

    def before(self, step: Any) -> None:
        """The main thread, or one of its tasks, has come to a step outside any tool."""
        runtime = self._runtime
        if not (signals := runtime.files.operations.endings.clean_up.signals):
            return
        if self._went_on and signals != self._signals:
            self._strands.clear()
        strand = runtime.strands.current().name
        if not _is_unwinding():
            self._went_on = True
        elif (step.write or step.kind != trail.CROSSING) and strand not in self._strands:
            if is_first := not self._strands:
                self._signals, self._went_on = signals, False
            self._strands.add(strand)
            runtime.files.recorder.save()
            runtime.journal.add(trail.Input(0, -1, UNWINDS, (strand, step.shown, is_first)))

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


def _is_unwinding() -> bool:
    """`asyncio.run` turns Ctrl-C into a cancellation."""
    error = sys.exception() or getattr(sys, "last_value", None)  # The second, for exit handlers.
    return isinstance(error, KeyboardInterrupt) or type(error).__name__ == "CancelledError"
