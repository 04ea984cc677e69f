"""Tells a script's own changes from another holder's, in what it has read under an advisory lock.

A resume takes the lock again and compares those reads. So once the script has committed a write to a read's table,
the read is made once more and its digest is saved. Where that is left out, a resume may park. It is left out if it
names anything that the script has not written, which may be a view with effects, or be locked.
"""

from __future__ import annotations

import re
from collections.abc import Callable
from time import monotonic
from typing import Any

from lookahead.process.threads import get_ident
from lookahead.record import facts
from lookahead.script.boundary.drivers import values
from lookahead.script.boundary.drivers.port import Call, Outcome, Port
from lookahead.script.boundary.drivers.sessions import Owed

_FREE_SECONDS, _SHARE = (
    0.5,
    0.04,
)  # Rounds go on for that long, and that much of the time under the lock.
_MOST_READS = 1000
_TABLE = r" (?:only )?(?:\w+ ?\. ?)?(\w+)"
_READ, _WRITTEN = re.compile(rf"\b(?:from|join){_TABLE}"), re.compile(rf"\b(?:into|update|delete from|copy){_TABLE}")
_LISTS_TABLES = re.compile(r"\bfrom\b(?:(?!\b(?:where|order by|group by)\b).)*,")


class Rereads:
    """One lasts for as long as its session holds any such lock."""

    def __init__(self, port: Port) -> None:
        self.locks, self.thread = 0, get_ident()
        self._port = port
        self._reads: dict[bytes, tuple[Call, set[str]]] = {}  # With the tables of each.
        self._written: set[str] = set()
        self._stale: set[bytes] = set()  # The reads whose tables have been written since.
        self._spent, self._began = 0.0, monotonic()

    def add_read(self, call: Call, words: str, read: Callable[[], Any]) -> None:
        """`read` gives the call's rows, and leaves the script's cursor alone."""
        if len(self._reads) < _MOST_READS and not _LISTS_TABLES.search(words):
            again = Call(call.shown, None, lambda: values.digest(read()), False, bool)
            self._reads[values.digest(call.asked)] = again, set(_READ.findall(words))

    def add_write(self, words: str) -> None:
        if written := set(_WRITTEN.findall(words)):
            self._written |= written
            self._stale.update(
                key for key, (_, read) in self._reads.items() if read & written and read <= self._written
            )

    @property
    def is_due(self) -> bool:
        return bool(self._stale) and self._spent < _FREE_SECONDS + _SHARE * (monotonic() - self._began)

    def make(self, number: int) -> None:
        """After the live step with this number."""
        began, stale, self._stale = monotonic(), self._stale, set()
        with self._port.aside():
            outcomes = {key: self._reads[key][0].make() for key in stale}
        results = [(key, one.value) for key, one in outcomes.items() if not one.error]
        self._port.steps.facts.note(facts.REREAD.of(number), results)
        self._spent += monotonic() - began

    def saved(self, number: int) -> dict[bytes, Owed]:
        """After the replayed step with this number: what each read has to give now."""
        noted = self._port.steps.facts.all(facts.REREAD.of(number))
        found = (pair for results in noted for pair in results if pair[0] in self._reads)
        return {key: Owed.of(self._reads[key][0], Outcome(rows, number=number)) for key, rows in found}
