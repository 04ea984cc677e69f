"""Doubts: notes, made while a run is live, that a resume from this point could not be trusted.

Replay does not try to reproduce everything that a script can do. Where it could go wrong unseen, the live run saves a
doubt first, and withdraws it once the danger has passed. A resume that finds one parks before the script starts, and
gives its reason. One settlement clears all the doubts that the park named.
"""

from __future__ import annotations

from contextlib import contextmanager

from lookahead.process import origin
from lookahead.record import trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.record.doubts import OpenDoubts
    from lookahead.script.journal import Journal
    from lookahead.script.replay.parks import Parks
    from lookahead.script.replay.position import Position

_NAMED = 5  # A park lists at most so many reasons.


class Doubts:
    def __init__(self, position: Position, journal: Journal, parks: Parks, record: OpenDoubts) -> None:
        self._position, self._journal, self._parks, self._record = position, journal, parks, record
        self._holders: dict[int, int] = {}  # For each doubt of this attempt, how many callers have not withdrawn it.
        self._numbers: dict[tuple[str, str], int] = {}  # The same doubts, by kind and reason.
        self._saved: set[int] = set()  # Those of them that are known to be saved.
        self._holds_effects = False

    def add(self, kind: str, reason: str) -> int:
        """Save a doubt, and return its number for `withdraw`. Adding an equal one again costs no second save.

        `kind` is a short, fixed name by which parks are counted. `reason` is one or more sentences for the operator.
        """
        if self._position.detached:
            return 0
        with self._journal.lock:
            number = self._numbers.get((kind, reason), 0)
            if number not in self._holders:
                number = self._numbers[kind, reason] = self._record.count + 1
                self._note(trail.Doubt(kind, reason, origin.line()))
            self._holders[number] = self._holders.get(number, 0) + 1
        if number not in self._saved:
            self._journal.save(sync=False)
            self._saved.add(number)
        return number

    def withdraw(self, number: int) -> None:
        """Say that the danger has passed. The doubt ends when all who added it have said so."""
        with self._journal.lock:
            if self._position.detached or number not in self._holders:
                return
            self._holders[number] -= 1
            if not self._holders[number]:
                del self._holders[number]
                self._saved.discard(number)
                self._note(trail.Undoubt(number))
                self._journal.flush()

    @contextmanager
    def during(self, kind: str, reason: str) -> Iterator[None]:
        """Keep a doubt open for the length of a `with` block, however that ends."""
        number = self.add(kind, reason)
        try:
            yield
        finally:
            self.withdraw(number)

    def hold_effects(self, kind: str, reason: str) -> None:
        """Add a doubt that also parks the live run, before its next side effect."""
        self.add(kind, reason)
        self._holds_effects = True

    def before_effect(self) -> None:
        if self._holds_effects:
            self.park_if_any()

    def park_if_any(self) -> None:
        """Park the run if a doubt is open, naming the oldest ones."""
        with self._journal.lock:
            doubts, key = list(self._record.open.values()), self._record.key
        if doubts:
            first, *others = dict.fromkeys(doubts)
            lines = [_describe(first), *(f"Also{_place(doubt)}: {_describe(doubt)}" for doubt in others[: _NAMED - 1])]
            if len(others) >= _NAMED:
                lines.append(f"There are {len(others) - _NAMED + 1} more such doubts.")
            self._parks.park("\n".join(lines), first.line, key)

    def _note(self, entry: object) -> None:
        self._record.take(entry)
        self._journal.add(entry)


def _describe(doubt: trail.Doubt) -> str:
    return f"{doubt.reason} [{doubt.kind}]"


def _place(doubt: trail.Doubt) -> str:
    return f", at {doubt.line}" if doubt.line else ""
