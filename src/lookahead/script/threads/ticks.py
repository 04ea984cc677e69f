"""Keeps a heartbeat from filling the record. Of a long series of idle waits, only the last has a place in the order.

That is noted once something else happens, with the numbers of those before it. Replay lets those end by themselves.
"""

from __future__ import annotations

from lookahead.record.facts import TICKS, Facts
from lookahead.record.trail import Woke

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.record.past import Past
    from lookahead.script.journal import Journal

_MOST_NOTED = 200  # Of one strand, while nothing else happens.


class Ticks:
    """A wait's name is that of its series, and then its number."""

    def __init__(self, past: Past, journal: Journal) -> None:
        self._journal, self._facts = journal, Facts(past.root.inputs, journal.add)
        self._counts: dict[int, int] = {}  # By strand.
        self._held: dict[tuple[Any, ...], tuple[int, int, int]] = {}  # By series: its strand, first and last.
        self._earlier: dict[tuple[Any, ...], list[range]] = {}
        for *series, first, last in self._facts.all(TICKS):
            self._earlier.setdefault(tuple(series), []).append(range(first, last))

    def had_ended(self, wait: tuple[Any, ...]) -> bool:
        """Whether an earlier attempt left this one out."""
        return any(wait[-1] in numbers for numbers in self._earlier.get(wait[:-1], ()))

    def holds_back(self, wait: tuple[Any, ...], strand: int) -> bool:
        """An idle wait has ended. Whether to leave it out for now."""
        with self._journal.lock:
            self._counts[strand] = count = self._counts.get(strand, 0) + 1
            if count > _MOST_NOTED:
                first = self._held.pop(wait[:-1], (strand, wait[-1]))[1]
                self._held[wait[:-1]] = strand, first, wait[-1]
            return count > _MOST_NOTED

    def settle(self, is_news: bool) -> None:
        """Something else is about to be noted. If it `is_news`, a heartbeat's next beats may act on it."""
        with self._journal.lock:
            for series, (strand, first, last) in self._held.items():
                self._facts.note(TICKS, (*series, first, last))
                self._journal.add(Woke((*series, last), strand))
            self._held.clear()
            if is_news:
                self._counts.clear()
