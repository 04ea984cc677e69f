"""Tells whether one provider's failures rise with the guesses beside them. It has no clock and does no I/O.

A healthy server fails now and then whatever its load, and on a full fleet some guess is always beside such a call. So a
failure counts against guesses only if failures are common in a crowd of that size, and rarer in a small one.
journal/blame-on-evidence.md has the figures.
"""

from __future__ import annotations

from collections import deque

_REMEMBERED = 256
_NEARLY = 0.9  # A crowd of this share of another is as large.
_SMALL = 0.5
_COMMON = 0.2  # Of the calls in a crowd.
_RISE = 2.0
_BY_CHANCE = 0.01  # Failures that are likelier than this at the rate of a small crowd show no rise.
_ENOUGH = 8


class Evidence:
    """How the latest calls of one kind have ended. A call's *crowd* is the most guesses in flight while it was."""

    def __init__(self) -> None:
        self._outcomes: deque[tuple[int, bool]] = deque(maxlen=_REMEMBERED)

    def ended(self, crowd: int, has_failed: bool) -> None:
        self._outcomes.append((crowd, has_failed))

    def has_borne(self, crowd: int) -> bool:
        """Tell whether calls have succeeded in so large a crowd, and failed in it no more than now and then."""
        failures, calls = self._count(crowd, float("inf"))
        return failures < _COMMON * calls

    def has_failed_beside_guesses(self) -> bool:
        return self._count(1, float("inf"))[0] > 0

    def is_enough(self, crowd: int) -> bool:
        """Tell whether so many calls have ended in such a crowd that it is not worth waiting for more."""
        return self._count(_NEARLY * crowd, float("inf"))[1] >= _ENOUGH

    def blames(self, crowd: int, least: int, is_counted: bool) -> bool:
        """Tell whether a failure in this crowd is one of at `least` so many that rise with the guesses.

        `is_counted` says that `ended` has had this failure already.
        """
        failures, calls = (each + (not is_counted) for each in self._count(_NEARLY * crowd, float("inf")))
        calm_failures, calm_calls = self._count(0, _SMALL * crowd)
        if failures < least or failures < _COMMON * calls:
            return False
        if (calm_failures / max(1, calm_calls)) ** failures > _BY_CHANCE:
            return False
        return failures * max(1, calm_calls) > _RISE * calm_failures * calls

    def has_success(self, crowd: int) -> bool:
        failures, calls = self._count(_NEARLY * crowd, float("inf"))
        return failures < calls

    def _count(self, smallest: float, largest: float) -> tuple[int, int]:
        """Return how many calls have failed, and how many have ended, in crowds between these sizes."""
        outcomes = [has_failed for crowd, has_failed in self._outcomes if smallest <= crowd <= largest]
        return sum(outcomes), len(outcomes)
