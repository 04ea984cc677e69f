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
        self._noted: int | None = None  # The id of the Ctrl-C that has been in flight at each step since its note.

    def before(self, step: Any) -> None:
        """The main thread has come to a step outside any tool."""
        interrupt = _in_flight()
        if interrupt != self._noted and (interrupt is None or step.write or step.kind != trail.CROSSING):
            self._noted = interrupt
            if interrupt and not self._runtime.root.replaying:
                self._runtime.files.recorder.save()
                self._runtime.journal.add(trail.Input(0, -1, UNWINDS, step.shown))

    def finish(self) -> None:
        """The script has died of Ctrl-C."""
        if self._noted and self._noted == _in_flight():
            self._runtime.journal.add(trail.Input(0, -1, DIED, None))


def park(runtime: Runtime, key: str, first: str) -> None:
    runtime.ends.park(
        f"the script made calls as Ctrl-C stopped it, beginning with {first}, and they cannot be taken back. Its last "
        "changes to files may stay too. If it can go on in spite of that, settle it as not done. It will make those "
        "calls again when it comes to them.",
        "",
        key,
    )


def _in_flight() -> int | None:
    error = sys.exception() or getattr(sys, "last_value", None)  # The second, for exit handlers.
    return id(error) if isinstance(error, KeyboardInterrupt) else None
