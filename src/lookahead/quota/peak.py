"""The largest of the values that were seen lately."""

from __future__ import annotations

from collections import deque


class Peak:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._falling: deque[tuple[float, float]] = deque()  # When each was seen, and its value.

    def note(self, value: float, now: float) -> None:
        while self._falling and self._falling[-1][1] <= value:
            self._falling.pop()
        self._falling.append((now, value))

    def at(self, now: float) -> float:
        """0 if there is none."""
        while self._falling and self._falling[0][0] < now - self._seconds:
            self._falling.popleft()
        return self._falling[0][1] if self._falling else 0.0
