"""Decides from which places in a script its runner may send a request that may be answered with a stream. No I/O.

`runner.habits` tells what each run shows. A place that was wrongly taken for safe parks its run if the runner dies in
mid-stream, so one run that acts on a stream there outweighs any number that did not. See journal/safe-places.md.
"""

from __future__ import annotations

import zlib
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import islice
from typing import NamedTuple

from lookahead.core.wire import record

_PROOFS = 3  # Runs that must have ended well, having only gathered at a place, before later runs rely on it.
_MOST_PLACES = 256


def _digest(place: str) -> int:
    """A place's name may have any length."""
    return zlib.crc32(place.encode(errors="replace"))


@record
class KnownPlaces(NamedTuple):
    """What a gateway tells a session of its program's places."""

    proven: tuple[int, ...] = ()
    unsafe: tuple[int, ...] = ()


class ProgramPlaces:
    """What the runs of one program, started in one way, have shown."""

    def __init__(self) -> None:
        self._proofs: Counter[int] = Counter()
        self._unsafe: set[int] = set()
        self.known = KnownPlaces()
        self._watchers: set[Callable[[KnownPlaces], None]] = set()

    def watch(self, tell: Callable[[KnownPlaces], None]) -> None:
        """Have a live run told what is known, now and whenever that changes."""
        self._watchers.add(tell)
        tell(self.known)

    def unwatch(self, tell: Callable[[KnownPlaces], None]) -> None:
        self._watchers.discard(tell)

    def note_safe(self, places: Iterable[str]) -> None:
        """Count one run that has ended well, and has proved these places."""
        for place in set(map(_digest, places)):
            if place in self._proofs or len(self._proofs) < _MOST_PLACES:
                self._proofs[place] += 1
        self._spread()

    def note_unsafe(self, places: Iterable[str]) -> None:
        self._unsafe.update(islice(map(_digest, places), 0 if self._has_too_many else _MOST_PLACES))
        self._spread()

    def _spread(self) -> None:
        proven = () if self._has_too_many else (place for place, count in self._proofs.items() if count >= _PROOFS)
        if (known := KnownPlaces(tuple(proven), tuple(sorted(self._unsafe)))) != self.known:
            self.known = known
            for tell in self._watchers:
                tell(known)

    @property
    def _has_too_many(self) -> bool:
        """Whether some unsafe places may have gone unnoted."""
        return len(self._unsafe) >= _MOST_PLACES


class SafePlaces:
    """The places that are safe in one attempt, as `dialects.streaming.place_of` names them."""

    def __init__(self) -> None:
        self.own: tuple[str, ...] = ()  # Those that this attempt has proved.
        self.program = KnownPlaces()

    def __contains__(self, place: str) -> bool:
        digest = _digest(place)
        return digest not in self.program.unsafe and (place in self.own or digest in self.program.proven)
