"""How long a runner may be silent before it counts as lost: a state machine with no I/O.

Every second of this is lost to the runs of a runner that has really died, and a wrong verdict restarts the runs of one
that has not. So it is short for a runner that has kept time, and grows with each sign that silence may be innocent.
"""

from __future__ import annotations

from lookahead.core.nodes import BEAT_SECONDS, LOST_SECONDS, SOONEST_LOST_SECONDS

_USUAL_SECONDS = 2 * BEAT_SECONDS  # The gap on a link with nothing to say.
_HALF_LIFE_SECONDS = 60.0  # Of the memory of a long gap.
CROWDED = 4.0  # Threads waiting for each core. Each one beyond this adds a quarter of a second.


class Patience:
    def __init__(self) -> None:
        self._lateness = 0.0

    def passed(self, seconds: float) -> None:
        self._lateness *= 0.5 ** (seconds / _HALF_LIFE_SECONDS)

    def heard_after(self, silence: float) -> None:
        self._lateness = max(self._lateness, silence - _USUAL_SECONDS)

    def is_behind(self) -> None:
        """The runner has said that it is short of CPU."""
        self._lateness = max(self._lateness, LOST_SECONDS)

    def seconds(self, load: float) -> float:
        """`load` is that of the runner's machine, with the scripts that are on their way there."""
        return min(LOST_SECONDS, SOONEST_LOST_SECONDS + 4 * self._lateness + max(0.0, load - CROWDED) / 4)
