"""Decides from which places in a script its runner may send a request that may be answered with a stream. No I/O.

`runner.habits` tells what each run shows. A place that was wrongly taken for safe parks its run if the runner dies in
mid-stream, so one run that acts on a stream there outweighs any number that did not. See journal/safe-places.md.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from itertools import islice

_PROOFS = 3  # Runs that must have ended well, having only gathered at a place, before later runs rely on it.
_MOST_PLACES = 256


class ProgramPlaces:
    """What the runs of one program, started in one way, have shown."""

    def __init__(self) -> None:
        self._proofs: Counter[int] = Counter()  # Both are by the hash of a place, whose name may have any length.
        self._unsafe: set[int] = set()

    def note_safe(self, places: Iterable[str]) -> None:
        """Count one run that has ended well, and has proved these places."""
        for place in set(map(hash, places)):
            if place in self._proofs or len(self._proofs) < _MOST_PLACES:
                self._proofs[place] += 1

    def note_unsafe(self, places: Iterable[str]) -> None:
        self._unsafe.update(islice(map(hash, places), 0 if self._has_too_many else _MOST_PLACES))

    def is_proven(self, place: str) -> bool:
        return self._proofs[hash(place)] >= _PROOFS and not self._has_too_many

    def is_unsafe(self, place: str) -> bool:
        return hash(place) in self._unsafe

    @property
    def _has_too_many(self) -> bool:
        """Whether some unsafe places may have gone unnoted."""
        return len(self._unsafe) >= _MOST_PLACES


class SafePlaces:
    """The places that are safe in one attempt, as `dialects.streaming.place_of` names them."""

    def __init__(self) -> None:
        self.own: tuple[str, ...] = ()  # Those that this attempt has proved.
        self.program = ProgramPlaces()

    def __contains__(self, place: str) -> bool:
        return not self.program.is_unsafe(place) and (place in self.own or self.program.is_proven(place))
