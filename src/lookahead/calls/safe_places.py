"""Decides from which places in a script its runner may send a request that may be answered with a stream. No I/O.

`runner.habits` tells what each run shows. A place that was wrongly taken for safe parks its run if the runner dies in
mid-stream, so one run that acts on a stream there outweighs any number that did not. See journal/safe-places.md.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from hashlib import blake2b
from itertools import islice
from typing import NamedTuple

from lookahead.core.learning import MOST_PLACES, Known, Lesson
from lookahead.core.wire import record

_PROOFS = 3  # Runs that must have ended well, having only gathered at a place, before later runs rely on it.

Digests = tuple[frozenset[int], frozenset[int]]
"""Of the places that are proven, and of those that are unsafe."""


def digests_in(known: Known) -> Digests:
    may_lack_unsafe = len(known.unsafe) >= MOST_PLACES
    proven = () if may_lack_unsafe else (place for place, count in known.proofs.items() if count >= _PROOFS)
    return frozenset(proven), frozenset(known.unsafe)


def _digest(way: str, place: str) -> int:
    return int.from_bytes(blake2b(f"{way} {place}".encode(errors="surrogatepass"), digest_size=8).digest())


@record
class KnownPlaces(NamedTuple):
    """What a gateway tells a session of its program's places."""

    way: str = ""
    proven: tuple[int, ...] = ()
    unsafe: tuple[int, ...] = ()


class ProgramPlaces:
    """What the runs of one program, started in one `way`, have shown, as a gateway keeps it for one of them."""

    def __init__(
        self,
        way: str,
        known: Callable[[], Known],
        teach: Callable[[Lesson], object],
        watch: Callable[[Callable[[Digests], None], bool], None],
    ) -> None:
        self._way, self._known, self._teach, self._watch = way, known, teach, watch
        self._tell: Callable[[KnownPlaces], None] = lambda known: None

    def watch(self, tell: Callable[[KnownPlaces], None]) -> None:
        """Have the live run told what is known, now and whenever that changes."""
        self._tell = tell
        self._watch(self._pass_on, True)
        self._pass_on(digests_in(self._known()))

    def unwatch(self) -> None:
        self._watch(self._pass_on, False)

    def note_safe(self, places: Iterable[str]) -> None:
        """Count one run that has ended well, and has proved these places."""
        self._teach(Lesson(safe=self._digests(places)))

    def note_unsafe(self, places: Iterable[str]) -> None:
        self._teach(Lesson(unsafe=self._digests(places)))

    def is_proven(self, place: str) -> bool:
        return _digest(self._way, place) in digests_in(self._known())[0]

    def is_unsafe(self, place: str) -> bool:
        return _digest(self._way, place) in self._known().unsafe

    def _pass_on(self, digests: Digests) -> None:
        self._tell(KnownPlaces(self._way, *map(tuple, digests)))

    def _digests(self, places: Iterable[str]) -> tuple[int, ...]:
        return tuple(_digest(self._way, place) for place in islice(dict.fromkeys(places), MOST_PLACES))


class SafePlaces:
    """The places that are safe in one attempt, as `dialects.streaming.place_of` names them."""

    def __init__(self) -> None:
        self.own: tuple[str, ...] = ()  # Those that this attempt has proved.
        self.program = KnownPlaces()

    def __contains__(self, place: str) -> bool:
        digest = _digest(self.program.way, place)
        return digest not in self.program.unsafe and (place in self.own or digest in self.program.proven)
