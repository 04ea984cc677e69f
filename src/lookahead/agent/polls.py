"""Notices a script that polls with no sleep. Its own thread sees no wait in that, only equal lookups in a row. No I/O.

Those may also be votes, which are under way together, or the retries of a lookup that has failed.
"""

from __future__ import annotations

from collections.abc import Sequence
from itertools import count
from math import inf

from lookahead.core.identity import fences_of, is_lookup_key, is_repeated_lookup
from lookahead.core.messages import Part

_ANY_SAVED = "saved.0l.0.0"


class Polls:
    """`reached` and `arrived` return True if the script is at a poll, and later lookups began before that ended."""

    def __init__(self) -> None:
        self._clock = count()
        self._began: dict[str, int] = {}  # Of early lookups that the script has not reached.
        self._ended: dict[str, int] = {}  # Of those and of its latest call, unless they have failed.
        self._latest, self._is_poll = "", False

    def resumed(self) -> None:
        """Note that an earlier attempt may have saved lookups that it began early. Which ones is not known here."""
        self._began[_ANY_SAVED] = next(self._clock)

    def started(self, key: str) -> None:
        if is_lookup_key(key):
            self._began.setdefault(key, next(self._clock))

    def reached(self, key: str) -> bool:
        if key != self._latest:
            is_in_turn = self._ended.pop(self._latest, inf) < self._began.pop(key, inf)
            self._is_poll = is_in_turn and is_repeated_lookup(key) and self._latest.startswith(fences_of(key)[0])
            self._latest = key
        return self._outdates_others()

    def arrived(self, key: str, parts: Sequence[Part]) -> bool:
        status = head.status if (head := parts[0].head) else 0
        if is_lookup_key(key) and not (status == 429 or status >= 500 or parts[-1].failure):
            self._ended[key] = next(self._clock)
        return key == self._latest and self._outdates_others()

    def _outdates_others(self) -> bool:
        if not self._is_poll or self._latest not in self._ended:
            return False
        earlier = {fences_of(key)[0] for key, at in self._began.items() if at < self._ended[self._latest]}
        if is_stale := bool(earlier) and fences_of(self._latest)[0] not in earlier:
            self._began.clear()
        return is_stale
