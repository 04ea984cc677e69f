"""How many new runs a quota could seat on credit. It has no clock and does no I/O.

Where calls end all the time, a new run needs no slot that stands idle for it. It sits in an empty seat until the next
call ends, and no guess starts meanwhile. So the reserve can shrink by as many runs as could do that at once.
"""

from __future__ import annotations

from collections import deque

_TERM_SECONDS = 0.5  # Within which calls must be expected to end, and so pay the credit back.
_SECONDS = 4  # The worst of so many counts, since calls that start in waves end in waves.


class Turnover:
    def __init__(self) -> None:
        self._second = self._ended = 0
        self._past: deque[tuple[int, int]] = deque([(0, 0)] * _SECONDS, _SECONDS)  # Calls that ended, and empty seats.

    def note_end(self, now: float, empty_seats: int) -> None:
        self._advance(now, empty_seats)
        self._ended += 1

    def credit(self, now: float, empty_seats: int) -> int:
        self._advance(now, empty_seats)
        ended, empty = zip(*self._past, strict=True)
        return int(min(_TERM_SECONDS * min(ended), sum(empty) / _SECONDS))

    def _advance(self, now: float, empty_seats: int) -> None:
        for _ in range(min(_SECONDS, int(now) - self._second)):
            self._past.append((self._ended, empty_seats))
            self._ended = 0
        self._second = int(now)
