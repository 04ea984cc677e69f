"""The calls of one quota whose end nobody can see, and the runs that they belong to. It has no clock and does no I/O.

Such a call keeps its slot until it must have ended, and that slot is its run's seat. So the run is *displaced*
meanwhile: its new calls get only what the other runs leave, and one lost machine holds up nobody else.
"""

from __future__ import annotations

import math
from collections import Counter, OrderedDict

_PAUSE_SECONDS = 2.0  # A run that is silent for longer may be so for hours, and the displaced may have its seat.


class Orphans:
    def __init__(self) -> None:
        self.runs: Counter[str] = Counter()  # The slots that each displaced run's lost calls hold.
        self._pausing: OrderedDict[str, float] = OrderedDict()  # The other runs between two calls, and until when.

    def count(self, run: str, change: int) -> bool:
        """Count one more lost call of a run, or one fewer. Tell whether that begins or ends its being displaced."""
        was_displaced = run in self.runs
        self.runs[run] += change
        if not self.runs[run]:
            del self.runs[run]
        self.end_pause(run)
        return was_displaced != (run in self.runs)

    def begin_pause(self, run: str, now: float) -> None:
        """Note that a run's last needed call has ended."""
        self.end_pause(run)
        if self.runs and run not in self.runs:
            self._pausing[run] = now + _PAUSE_SECONDS

    def end_pause(self, run: str) -> None:
        self._pausing.pop(run, None)

    def seats_to_leave(self, now: float) -> int:
        """Return how many free slots are not for displaced runs."""
        while self._pausing and self.next_change() <= now:
            self._pausing.popitem(last=False)
        return len(self._pausing)

    def next_change(self) -> float:
        return next(iter(self._pausing.values()), math.inf)
