"""Stand-ins for answers that have not arrived, made from those that the script has had to similar requests. No I/O.

The leader and the checker must get different ones, which the script can still parse. Words of the format, such as keys
and labels, are nearly always in the request. So only the words that the request lacks are altered.
"""

from __future__ import annotations

import re
import zlib
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cached_property

from lookahead.agent.lanes.inventions import Invention
from lookahead.core.messages import Part, Request
from lookahead.transport import framing

_CHANCE = 7  # Bytes that the requests of different places in a script may have in common by chance.
_OPENING = 128  # Bytes that the requests of one agent begin with, whatever its task.
_TELLING = 5  # A shorter word may be in a request by chance.
_SENTENCE = 32
_WORD = re.compile(rb"\\+u[0-9a-fA-F]{4}|\\+.|([A-Za-z0-9]+)")
_VALUE_WORD = re.compile(_WORD.pattern + rb'(\\?"?:)?')
_STRING = re.compile(rb'(?:"(\w+)":\s*)?"((?:[^"\\]++|\\.)*+)"(:?)')
_ABOUT_THE_ANSWER = re.compile(rb"(?i).*(id|type|role|object|reason|status|name|model|version|tier|fingerprint|_at)")
_STREAMS = re.compile(rb'"stream":\s*true')
_FORM = re.compile(rb'"(?:response_format|tool_choice)":\s*\{[^}]{0,100}')
_LETTERS = b"abcdef", b"ghijklmnopqrstuvwxyz", b"ABCDEF", b"GHIJKLMNOPQRSTUVWXYZ"
_CIPHERS = [
    bytes.maketrans(b"".join(_LETTERS) + b"123456789", b"".join(row[n:] + row[:n] for row in _LETTERS) + b"212345678")
    for n in range(1, 6)
]


def words_in(text: bytes) -> set[bytes]:
    return set(_WORD.findall(text))


def _decoded(parts: tuple[Part, ...]) -> bytes | None:
    """Return the body of an answer, or None if its encoding is not known."""
    head, data = parts[0].head, b"".join(part.data for part in parts)
    try:
        is_encoded = head and framing.header(head.headers, "content-encoding")
        return zlib.decompress(data, zlib.MAX_WBITS | 32) if is_encoded else data
    except zlib.error:
        return None


def quotes(request: Request, earlier: Request, answer: tuple[Part, ...]) -> bool:
    """Tell whether a request has a word that the answer to an earlier one has brought in."""
    if (data := _decoded(answer)) is None:
        return True
    new_words = words_in(data) - words_in(earlier.body)
    return any(len(word) >= _TELLING for word in new_words & words_in(request.body))


def _shared_start(one: bytes, other: bytes) -> int:
    return bisect_left(range(min(len(one), len(other))), True, key=lambda at: one[: at + 1] != other[: at + 1])


def _best(samples: list[Sample], likeness: Callable[[bytes], int], least: int) -> list[Sample]:
    """Those whose request is about the most alike, and at least so many."""
    scores = [likeness(sample.text) for sample in samples]
    floor = min(sorted(scores)[-least:]) - _CHANCE
    return [sample for sample, score in zip(samples, scores, strict=True) if score >= floor]


def _text(request: Request) -> bytes:
    return request.url.encode() + b" " + request.body


def _kind(tool: str, request: Request) -> tuple[object, ...]:
    """Answers to requests of different kinds have different forms."""
    return tool, request.url if request.body else "", bool(_STREAMS.search(request.body)), *_FORM.findall(request.body)


class Sample:
    """A request that the script has made, and its answer."""

    def __init__(self, tool: str, request: Request, parts: tuple[Part, ...]) -> None:
        self._tool, self._request, self.parts = tool, request, parts
        self.size = len(request.body)
        self.may_end_item = False  # The script's next request began a new conversation, by its size.

    @cached_property
    def kind(self) -> tuple[object, ...]:
        return _kind(self._tool, self._request)

    @cached_property
    def text(self) -> bytes:
        return _text(self._request)

    @cached_property
    def can_be_altered(self) -> bool:
        return bool(self.altered(0)[1])

    @cached_property
    def sentences(self) -> set[bytes]:
        """The beginnings of the answer's longer texts."""
        strings = _STRING.findall(b"".join(part.data for part in self.parts))
        return {text[:_SENTENCE] for _, text, _ in strings if len(text) >= _SENTENCE and b" " in text}

    @cached_property
    def _kept_words(self) -> set[bytes]:
        return words_in(self._request.body) | {b"false", b"10", b"100"}

    def altered(self, turn: int, labels_too: bool = False) -> tuple[tuple[Part, ...], set[bytes]]:
        """The answer with other words, and those words. They differ from one turn to the next."""
        head, data, new_words = self.parts[0].head, _decoded(self.parts), set[bytes]()
        if not head or data is None:
            return self.parts, new_words

        def alter_word(found: re.Match[bytes]) -> bytes:
            word = found[1]
            if not word or found[2]:
                return found[0]
            if not labels_too and (word in self._kept_words or (word.isalpha() and len(word) < _TELLING)):
                return found[0]
            kept = len(word) >= _TELLING  # Its first character, so that a number keeps its size.
            new_words.update({new := word[:kept] + word[kept:].translate(_CIPHERS[turn % len(_CIPHERS)])} - {word})
            return new

        def alter_string(found: re.Match[bytes]) -> bytes:
            if found[3] or _ABOUT_THE_ANSWER.fullmatch(found[1] or b""):
                return found[0]
            return found[0][: found.start(2) - found.start()] + _VALUE_WORD.sub(alter_word, found[2]) + b'"'

        data = _STRING.sub(alter_string, data)
        framed_by = "content-encoding", "content-length", "transfer-encoding"
        headers = *(one for one in head.headers if one[0].lower() not in framed_by), ("Content-Length", str(len(data)))
        return (Part("", 0, data, True, head._replace(headers=headers)),), new_words


class StandIns:
    """Chooses the stand-ins of one sweep."""

    def __init__(self, samples: Sequence[Sample], may_alter: bool) -> None:
        self._samples, self._may_alter = samples, may_alter
        self._altered_words: set[bytes] = set()
        self._unaltered: set[bytes] = set()
        self._uses = Counter[Sample](), Counter[Sample]()  # By the checker, and by the leader.
        self._tried = [set[Sample](), set[Sample]()]  # The same, since it got lost.
        self.inventions = Counter[bool]()  # Answers that have been made up for lack of samples, by `for_leader`.
        self.are_plausible = True  # Whether a script that heeds its answers would probably have told them apart.

    def choose(self, tool: str, request: Request, for_leader: bool, is_lost: bool = False) -> tuple[Part, ...] | None:
        """Return the answer to go on with, or None if the two processes cannot be given different ones."""
        if parts := self._from_samples(tool, request, for_leader, is_lost):
            return parts
        turn = self.inventions[for_leader]
        self.inventions[for_leader] += 1
        for sample in (sample for sample in reversed(self._samples) if sample.kind == _kind(tool, request)):
            altered, words = sample.altered(turn, labels_too=True)
            if words:
                self.are_plausible = False
                return altered if for_leader else sample.parts
        parts = (invention := Invention(request, for_leader, turn)).parts()
        self.are_plausible &= invention.is_plausible
        return parts

    def _from_samples(self, tool: str, request: Request, for_leader: bool, is_lost: bool) -> tuple[Part, ...] | None:
        """Return a stand-in that is made from an earlier answer, if the samples allow it.

        Requests from one place in a script begin and end alike. Their samples take turns, so that a loop which goes on
        until the model says so comes to its end. A process that `is_lost` in such a loop gets untried ones.
        """
        kind, text = _kind(tool, request), _text(request)
        if not (samples := [sample for sample in reversed(self._samples) if sample.kind == kind]):
            return None
        tried = self._tried[for_leader] = self._tried[for_leader] if is_lost else set()
        samples = [sample for sample in samples if sample not in tried] or samples

        def most_alike(least: int) -> list[Sample]:
            by_end = _best(samples, lambda one: _shared_start(one[::-1], text[::-1]), least)
            return _best(by_end, lambda one: _shared_start(one, text), least)

        alike, uses = most_alike(1), self._uses[for_leader]
        if is_lost:
            like = (one for one in samples if one in alike or one.text.startswith(text[: len(request.url) + _OPENING]))
            alike = [sample for sample in like if sample.may_end_item] or alike
        may_be_last_word = is_lost and self._altered_words  # Both need it, though it may be too short to alter.
        if not (alters := self._may_alter and (may_be_last_word or any(sample.can_be_altered for sample in alike))):
            alike = most_alike(2)[for_leader::2] if len(samples) > 1 else []
        elif not is_lost:
            alike = [sample for sample in alike if sample.can_be_altered]
            if not for_leader:  # A call that only some answers lead to is then made by only one of the two.
                alike.append(alike.pop(0))
        if not alike:
            return None
        uses[sample := min(alike, key=uses.__getitem__)] += 1
        tried.add(sample)
        parts, words = sample.altered(uses.total()) if alters and for_leader else (sample.parts, set())
        self._altered_words.update(word for word in words if len(word) >= _TELLING)
        if for_leader and not words:  # The checker may get the very same answer.
            self._unaltered |= sample.sentences
            self.are_plausible = False
        return parts

    def are_quoted_in(self, request: Request) -> bool:
        """Whether a request comes of a stand-in. An unaltered one leads again to the request that it once led to."""
        text = _text(request)
        if sum(sample.text == text for sample in self._samples) == 1:
            return True
        return any(one in text for one in self._unaltered) or not self._altered_words.isdisjoint(words_in(text))
