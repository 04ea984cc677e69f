"""A batch that is about to fill a quota with its needed calls. It has no clock and does no I/O.

Its first runs find the quota idle. Guesses that they started would still be in flight, with no way to take them back,
when its later runs need those slots. So they start none while the live runs grow fast enough to fill the quota soon.
"""

from __future__ import annotations

import math
from collections.abc import Iterable

from lookahead.quota.fairness import Owner

_STEP_SECONDS, _STEPS = 1.5, 20  # At a slower pace, a guess has ended before the quota is full.
_MEMORY_SECONDS = 60.0


class Landing:
    def __init__(self) -> None:
        self.owners: set[Owner] = set()  # Their guesses wait.
        self.ends_at = math.inf
        self._level = self._seen_at = -math.inf

    def note(self, owners: Iterable[Owner], live: int, slots: int, now: float) -> None:
        """Note that these have batches queued, beside so many live runs that may need the quota."""
        if now > self._seen_at + _MEMORY_SECONDS:
            self._level = -math.inf
        self._seen_at = now
        if self._level < slots and live >= self._level + slots / _STEPS:
            self.owners, self._level, self.ends_at = set(owners), live, now + _STEP_SECONDS

    def end(self, now: float) -> bool:
        """Let the guesses go if the growth has stopped, and tell whether that has just happened."""
        if now < self.ends_at:
            return False
        self.owners, self.ends_at = set(), math.inf
        return True
