"""The hard limit on what one run's wrong guesses may cost one quota. It goes by measured time, not by odds."""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Hashable

MOST_OPEN = 256  # Guesses in flight or waiting for quota.
_MOST_UNCLAIMED = 4096
_DEFAULT_SHARE = 0.75
_FREE_CALLS = 64  # By default, a young run is judged as if it had made this many calls.
_STALE_MISSES = 8  # A finished guess is waste once the script has made this many calls that nobody foresaw.


class Waste:
    """With a `share`, every guess is waste until it is claimed. Without, only those known or likely to be wrong."""

    def __init__(self, share: float | None) -> None:
        self._share, self.is_strict = share, share is not None
        self.open = 0
        self.was_reached = False
        self._used = self._wasted = self._unclaimed = 0.0
        self._calls, self._seconds, self._misses = 0, 0.0, 0
        self._fresh: OrderedDict[Hashable, tuple[float, int]] = OrderedDict()  # Seconds, and the misses by then.
        self._stale: dict[Hashable, float] = {}

    def allows(self, odds: float) -> bool:
        if self.open >= MOST_OPEN or len(self._fresh) >= _MOST_UNCLAIMED:
            return False
        affordable = self._is_affordable(odds)
        self.was_reached |= not affordable
        return affordable

    def _is_affordable(self, odds: float) -> bool:
        typical = self._seconds / self._calls if self._calls else 0.0
        if self._share is None:
            # Doubtful guesses stop first, which leaves the rest of the allowance to certain calls.
            allowance = _DEFAULT_SHARE * (1 + odds) / 2 * max(self._used, _FREE_CALLS * typical)
            return not self._calls or self._wasted <= allowance
        if not self._used:
            return self.open + len(self._fresh) + len(self._stale) + 1 <= self._share and not self._wasted
        return self._wasted + self._unclaimed + (self.open + 1) * typical <= self._share * self._used

    def finished(self, call: Hashable, seconds: float, needed: bool) -> None:
        self._calls += 1
        self._seconds += seconds
        if needed:
            self._used += seconds
        else:
            self._fresh[call] = (seconds, self._misses)
            self._unclaimed += seconds

    def lost(self, seconds: float) -> None:
        self._wasted += seconds

    def write_off(self, call: Hashable) -> None:
        """A finished guess is no longer expected."""
        if call in self._fresh:
            self._stale[call] = seconds = self._fresh.pop(call)[0]
            self._unclaimed -= seconds
            self._wasted += seconds

    def claimed(self, call: Hashable) -> None:
        self.write_off(call)
        seconds = self._stale.pop(call, 0.0)
        self._wasted -= seconds
        self._used += seconds

    def missed(self) -> None:
        self._misses += 1
        while self._fresh and next(iter(self._fresh.values()))[1] + _STALE_MISSES <= self._misses:
            self.write_off(next(iter(self._fresh)))
