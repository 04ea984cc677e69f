"""Decides from which places in a script its runner may send a request that may be answered with a stream. No I/O.

`runner.habits` tells what each run shows. A place that was wrongly taken for safe parks its run if the runner dies in
mid-stream, so one run that acts on a stream there outweighs any number that did not. See journal/safe-places.md.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from hashlib import blake2b
from itertools import islice

from lookahead.core.learning import MOST_PLACES, Known, Lesson

_PROOFS = 3  # Runs that must have ended well, having only gathered at a place, before later runs rely on it.


class ProgramPlaces:
    """What the runs of one program, started in one `way`, have shown."""

    def __init__(
        self, way: str = "", known: Callable[[], Known] = Known, teach: Callable[[Lesson], object] = bool
    ) -> None:
        self._way, self._known, self._teach = way, known, teach

    def note_safe(self, places: Iterable[str]) -> None:
        """Count one run that has ended well, and has proved these places."""
        self._teach(Lesson(safe=self._digests(places)))

    def note_unsafe(self, places: Iterable[str]) -> None:
        self._teach(Lesson(unsafe=self._digests(places)))

    def is_proven(self, place: str) -> bool:
        known = self._known()
        may_lack_unsafe = len(known.unsafe) >= MOST_PLACES
        return known.proofs.get(self._digest(place), 0) >= _PROOFS and not may_lack_unsafe

    def is_unsafe(self, place: str) -> bool:
        return self._digest(place) in self._known().unsafe

    def _digests(self, places: Iterable[str]) -> tuple[int, ...]:
        return tuple(map(self._digest, islice(dict.fromkeys(places), MOST_PLACES)))

    def _digest(self, place: str) -> int:
        return int.from_bytes(blake2b(f"{self._way} {place}".encode(errors="surrogatepass"), digest_size=8).digest())


class SafePlaces:
    """The places that are safe in one attempt, as `dialects.streaming.place_of` names them."""

    def __init__(self) -> None:
        self.own: tuple[str, ...] = ()  # Those that this attempt has proved.
        self.program = ProgramPlaces()

    def __contains__(self, place: str) -> bool:
        return not self.program.is_unsafe(place) and (place in self.own or self.program.is_proven(place))
