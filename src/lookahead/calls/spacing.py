"""Keeps a run's side effects in order while a provider's pause holds some of them back.

A script may start one, and the next a second later without awaiting the first. At the end of a pause both would leave
together. So the later one waits until the earlier has its answer, or has had the head start that the script gave it.
"""

from __future__ import annotations

import time

from lookahead.calls.flight import Flight
from lookahead.calls.question import Question

_TOGETHER = 0.05  # Requests that begin within this time reach a server in any order under Python too.
_LONGEST_LOOK = 1.0


class Spacing:
    def __init__(self) -> None:
        self._held: dict[Question[Flight], str] = {}  # The gate of each that was held back, until its answer begins.
        self._going: set[Question[Flight]] = set()  # Those that have been let go, and have no answer yet.
        self._latest = -1  # The highest number among those that were let go, and have ended.

    def hold(self, effect: Question[Flight], gate: str, seconds: float) -> float:
        """Its provider would have it wait for so many `seconds`. Gives the time after which to ask again, or 0."""
        seconds = seconds if seconds > 0 else self._behind_others(effect, gate)
        if seconds > 0:
            self._held[effect] = gate
            self._going.discard(effect)
        else:
            self._going.add(effect)
        return seconds

    def is_overtaken(self, effect: Question[Flight]) -> bool:
        """If so, another try would come after a later side effect."""
        return self._latest > effect.number or any(other.number > effect.number for other in self._going)

    def ended(self, effect: Question[Flight]) -> None:
        self._held.pop(effect, None)
        if effect in self._going:
            self._going.remove(effect)
            self._latest = max(self._latest, effect.number)

    def _behind_others(self, effect: Question[Flight], gate: str) -> float:
        for other, its_gate in self._held.items():
            gap = (effect.needed_at or 0.0) - (other.needed_at or 0.0)
            if its_gate != gate or other.number >= effect.number or gap < _TOGETHER:
                continue
            if not (other.flight and other.flight.started):
                return min(gap, _LONGEST_LOOK)
            if (left := other.flight.sent_at + gap - time.monotonic()) > 0:
                return min(left, _TOGETHER)
        return 0.0
