"""How new a borrowed connection, or an address that was looked up for another request, has to be.

A guess may be sent at any time after the start of its run and the side effects that its key names. So it may use what
was opened after those. No guess is sent before them, so the moment at which this node first hears of that *stage* of
the run will do, and no clocks are compared.

A needed request borrows nothing, as under Python. Nor does a lookup that may be waiting for a change: its key does
not say which wait it follows. A provider's published model is the same on any connection.
"""

from __future__ import annotations

from collections.abc import Hashable

from lookahead.core.identity import follows_wait, is_repeated_lookup, may_be_early
from lookahead.core.messages import Request
from lookahead.dialects.published import is_published

OLDEST = 120.0  # So late, at most, do guesses notice a switch that their script has not made.
_OLDEST_PUBLISHED = 600.0  # Even a provider's addresses change.


class Freshness:
    def __init__(self) -> None:
        self._began: dict[tuple[Hashable, str], float] = {}  # By run and stage.
        self._began_earlier: dict[tuple[Hashable, str], float] = {}  # Forgotten soon, unless heard of again.
        self._forget_at = 0.0

    def earliest(self, run: Hashable, key: str, request: Request, is_early: bool, now: float) -> float:
        """Return the earliest time at which the connection for this request may have been opened."""
        if not may_be_early(key) or follows_wait(key) or is_repeated_lookup(key):
            return now
        if is_published(request):
            return now - _OLDEST_PUBLISHED
        if now >= self._forget_at:
            self._began, self._began_earlier, self._forget_at = {}, self._began, now + OLDEST
        stage = run, key.partition(".")[2].rpartition(".")[0]
        began = self._began.setdefault(stage, self._began_earlier.get(stage, now))
        return max(began, now - OLDEST) if is_early else now
