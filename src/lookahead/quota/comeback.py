"""The quick return of guesses to a large provider after brief trouble. It has no clock and does no I/O.

A stall of a few seconds looks like a limit that has shrunk, and feeling the way back takes minutes. That care is for
small providers, where one call too many keeps a needed call out for long. Among many calls a place comes free at once,
so it is cheap to try: the guesses double every two seconds. journal/spare-slots.md has the figures.
"""

from __future__ import annotations

import math
from collections import deque

MANY_SEATS = 48  # At all gateways.
_STEP_SECONDS, _PROOF_SECONDS = 2.0, 10.0
_LEAST_STEP = 8
_TRIES = 2  # Trouble that keeps coming back is a limit.
_MEMORY_SECONDS = 60.0
_AFTER_REFUSALS = 300.0  # A limit by the minute takes guesses for a while too, but it refuses in so many words.


class Comeback:
    def __init__(self) -> None:
        self._tries: deque[float] = deque(maxlen=_TRIES)  # When the latest began to send guesses.
        self._steps, self._stepped_at, self._bound_at = 0, math.inf, -math.inf

    @property
    def is_on(self) -> bool:
        return self._stepped_at < math.inf

    def begin(self, now: float, warned_at: float) -> None:
        """Start, unless it has been tried too often lately. The provider last gave a sign of a limit at `warned_at`."""
        memory = _AFTER_REFUSALS if now < warned_at + _AFTER_REFUSALS else _MEMORY_SECONDS
        if len(self._tries) < _TRIES or now >= self._tries[0] + memory:
            self._steps, self._stepped_at, self._bound_at = 0, now, now

    def end(self) -> None:
        self._stepped_at = math.inf

    def admits(self, guesses: int, seats: int, now: float) -> bool:
        """Tell whether one more guess may join so many, beside so many seats at this gateway."""
        if guesses >= self._most(seats):
            self._bound_at = now
            if now >= self._stepped_at + _STEP_SECONDS:
                if not self._steps:
                    self._tries.append(now)
                self._steps, self._stepped_at = self._steps + 1, now
        return guesses < self._most(seats)

    def has_succeeded(self, now: float) -> bool:
        """Tell whether the provider has for some time been taking all the guesses that there are."""
        return self.is_on and self._steps > 0 and now >= self._bound_at + _PROOF_SECONDS

    def _most(self, seats: int) -> int:
        return int(max(_LEAST_STEP, seats) * (2**self._steps - 1))
