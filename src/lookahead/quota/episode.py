"""Tells refusals that owe nothing to load from those that show a limit. It has no clock and does no I/O.

An *episode* begins with a calm provider's first refusal. Two kinds say nothing of how many calls it has room for, so
guesses need not feel their way back after them. journal/blame-on-evidence.md has the figures.
"""

from __future__ import annotations

from collections.abc import Iterable

_ENOUGH = 8  # Calls.
_NEARLY = 0.9
_RARE, _FEW = 0.25, 0.5  # Refusals for each call that was taken.
_OUTAGE_SECONDS = 10.0


class Episode:
    def __init__(self, now: float, number: int, level: int) -> None:
        """The first call to be refused was the `number`th to be sent, and made `level` calls at once."""
        self._began = self._refused_at = now
        self._number, self._level = number, level
        self._refusals = self._answers = self._answers_at_level = self._answers_before = 0

    def refused(self, now: float) -> None:
        self._refusals, self._refused_at, self._answers_before = self._refusals + 1, now, self._answers

    def answered(self, number: int, level: int) -> None:
        self._answers += number > self._number
        self._answers_at_level += self._is_test(number, level)

    def is_stray(self, in_flight: Iterable[tuple[int, int]]) -> bool:
        """Tell whether the provider took nearly all later calls, with as many at once. Give each's number and level."""
        taken = self._taken(in_flight)
        return taken >= _ENOUGH and self._refusals <= _RARE * taken

    def doubtful_level(self, in_flight: Iterable[tuple[int, int]]) -> int:
        """Return the calls at once at its first refusal, or 0 if several refusals have shown that to be a limit."""
        return self._level if self._refusals <= max(1, _FEW * self._taken(in_flight)) else 0

    def _taken(self, in_flight: Iterable[tuple[int, int]]) -> int:
        return self._answers_at_level + sum(self._is_test(number, level) for number, level in in_flight)

    def was_outage(self) -> bool:
        """Tell whether the provider went on refusing nearly every call, however few there were."""
        is_long = self._refused_at - self._began >= _OUTAGE_SECONDS and self._refusals >= _ENOUGH
        return is_long and self._answers_before <= (1 - _NEARLY) * self._refusals

    def _is_test(self, number: int, level: int) -> bool:
        return number > self._number and level >= _NEARLY * self._level
