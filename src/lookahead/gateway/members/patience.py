"""How long a runner may be silent before it counts as lost: a state machine with no I/O.

Every second of this is lost to the runs of a runner that has really died, and a wrong verdict restarts the runs of one
that has not. So it is short for a runner that has kept time, and grows with each sign that silence may be innocent.
"""

from __future__ import annotations

from lookahead.core.nodes import BEAT_SECONDS, LOST_SECONDS, SOONEST_LOST_SECONDS

_USUAL_SECONDS = 2 * BEAT_SECONDS  # The gap on a link with nothing to say.
_HALF_LIFE_SECONDS = 60.0  # Of the memory of a long gap.
_FEW, _SHARE, _REFILL_SECONDS = 8, 0.1, 2.0  # So many runners, or this share of all, may be given up in so long.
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


class Verdicts:
    """Limits how many runners are given up for silence alone.

    When many fall silent together, the cause is often one that giving them up makes worse: their runs start again on
    the rest, and they all call back at once. Those that there is evidence against, as in a lost zone, do not count.
    """

    def __init__(self) -> None:
        self._most: float = _FEW
        self._used = 0.0

    def refill(self, seconds: float, runners: int) -> None:
        self._most = max(_FEW, _SHARE * runners)
        self._used = max(0.0, self._used - self._most * seconds / _REFILL_SECONDS)

    def take(self, is_urgent: bool) -> bool:
        """Tell whether one more runner may be given up now. Half of the verdicts are kept for those that have runs."""
        is_allowed = self._used + 1 <= self._most / (1 if is_urgent else 2)
        self._used += is_allowed
        return is_allowed
