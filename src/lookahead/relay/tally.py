"""Which of one link's side effects have left. At most once rests on this, so it forgets nothing."""

from __future__ import annotations

_MOST_SKIPPED = 1 << 20


class Tally:
    """Nearly every number is used and leaves, so only the exceptions take memory."""

    def __init__(self) -> None:
        self._highest = 0
        self._unseen: set[int] = set()  # Of the numbers up to the highest.
        self._unsent: set[int] = set()

    def take(self, number: int) -> bool:
        """Return True the first time that a number is given, and never again."""
        if number > self._highest:
            if len(self._unseen) + number - self._highest > _MOST_SKIPPED:
                return False
            self._unseen.update(range(self._highest + 1, number + 1))
            self._highest = number
        if is_new := number in self._unseen:
            self._unseen.remove(number)
            self._unsent.add(number)
        return is_new

    def leave(self, number: int) -> None:
        self._unsent.discard(number)

    def is_unsent(self, number: int) -> bool:
        """Tell whether a number that has been taken has not left."""
        return number in self._unsent
