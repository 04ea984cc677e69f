"""Learns which of a script's calls its runner may send without the risk of a park. No I/O.

An answer dies with the node that sent its request. If the script has printed or acted since its start, the resume
parks. So a request that may be answered with a stream stays with the gateway, which outlives the script, until its
place in the script has proved safe, in this attempt or in earlier runs: see `calls.safe_places`.
"""

from __future__ import annotations

import math
from dataclasses import dataclass

from lookahead.core.messages import Call, Output, Part, Request, Trail
from lookahead.dialects.streaming import asks_for_stream, place_of
from lookahead.record.past import is_act
from lookahead.transport.framing import header

_WATCHED_SECONDS = 0.25  # A stream that ends sooner than this after its first words shows nothing of its reader.
_WATCHED_PARTS = 2  # The first event may only name the speaker.
_MOST_PLACES = 64


@dataclass(slots=True)
class _Reading:
    place: str
    is_models_stream: bool
    is_success: bool
    is_document: bool  # Its server had the whole answer when it began to send it.
    parts: int = 0  # That had data, and were not the last.
    watched_from: float = math.inf


class Habits:
    def __init__(self) -> None:
        self.safe: tuple[str, ...] = ()  # As `place_of` names them.
        self.unsafe: frozenset[str] = frozenset()
        self._readings: dict[str, _Reading] = {}  # By key: the answers of which the script has only the start.

    def note_given(self, call: Call, request: Request, part: Part, now: float) -> None:
        """The script may now read this part of an answer that it has asked for."""
        if part.head and (is_stream := asks_for_stream(request)) is not False:
            headers = part.head.headers
            is_document = bool(header(headers, "content-length")) or (part.last and _is_page(headers))
            is_success = part.head.status == 200
            self._readings[part.key] = _Reading(place_of(call, request), bool(is_stream), is_success, is_document)
        if not (reading := self._readings.get(part.key)):
            return
        if part.last:
            self.forget(part.key)
            was_watched = now - reading.watched_from >= _WATCHED_SECONDS
            is_proof = was_watched if reading.is_models_stream else reading.is_document
            is_new = reading.place not in self.safe and reading.place not in self.unsafe
            if is_proof and is_new and reading.is_success and not part.failure:
                self.safe = (*self.safe, reading.place)[-_MOST_PLACES:]
        elif part.data:
            reading.parts += 1
            if reading.parts == _WATCHED_PARTS:
                reading.watched_from = now

    def note_written(self, message: Output | Trail) -> None:
        """Take what the script has printed or recorded. Any answer that it is reading may have caused an act."""
        places = {reading.place for reading in self._readings.values()} - self.unsafe
        if places and (isinstance(message, Output) or any(map(is_act, message.entries))):
            self._disprove(places)

    def note_acted_on(self, key: str) -> None:
        """Take it that the script acts on what it has been given of this answer, unless that is all of it."""
        if reading := self._readings.get(key):
            self._disprove({reading.place})

    def _disprove(self, places: set[str]) -> None:
        self.unsafe |= places
        self.safe = tuple(place for place in self.safe if place not in places)

    def forget(self, key: str) -> None:
        self._readings.pop(key, None)


def _is_page(headers: tuple[tuple[str, str], ...]) -> bool:
    return header(headers, "content-type").partition(";")[0] in ("application/json", "text/html")
