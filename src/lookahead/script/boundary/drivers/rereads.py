"""Tells a script's own changes from another holder's, in what it has read under an advisory lock.

A resume takes the lock again and compares those reads. So after each of the script's commits, while it still has the
lock, they are made once more, and a digest of each is saved. Where that is left out, a resume may park.
"""

from __future__ import annotations

from collections.abc import Callable
from time import monotonic
from typing import Any

from lookahead.core.threads import get_ident
from lookahead.script.boundary.drivers import values
from lookahead.script.boundary.drivers.port import Call, Outcome, Port
from lookahead.script.boundary.drivers.sessions import Owed

_FREE_ROUNDS = 3
_FREE_SECONDS, _SHARE = 0.5, 0.04  # Further rounds may take that long, and that much of the time under the lock.
_MOST_READS = 1000


class Rereads:
    """One lasts for as long as its session holds any such lock."""

    def __init__(self, port: Port) -> None:
        self.locks, self.thread = 0, get_ident()
        self._port, self._reads = port, dict[bytes, Call]()
        self._rounds, self._spent, self._began = 0, 0.0, monotonic()

    def add(self, call: Call, read: Callable[[], Any]) -> None:
        """`read` gives the call's rows, and leaves the script's cursor alone."""
        if len(self._reads) < _MOST_READS:
            self._reads[values.digest(call.asked)] = call._replace(act=lambda: values.digest(read()), look=bool)

    @property
    def is_due(self) -> bool:
        is_cheap = self._rounds < _FREE_ROUNDS or self._spent < _FREE_SECONDS + _SHARE * (monotonic() - self._began)
        return bool(self._reads) and is_cheap

    def make(self, number: int) -> None:
        """After the live step with this number."""
        began = monotonic()
        with self._port.aside():
            outcomes = {key: call.make() for key, call in self._reads.items()}
        self._port.leave_word(f"reread {number}", [(key, one.value) for key, one in outcomes.items() if not one.error])
        self._rounds, self._spent = self._rounds + 1, self._spent + monotonic() - began

    def saved(self, number: int) -> dict[bytes, Owed]:
        """After the replayed step with this number: what each read has to give now."""
        found = (pair for word in self._port.words_left(f"reread {number}") for pair in word if pair[0] in self._reads)
        return {key: Owed.of(self._reads[key], Outcome(rows, number=number)) for key, rows in found}
