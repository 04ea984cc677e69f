"""Stand-ins for answers that have not arrived, made from those that the script has had to similar requests. No I/O.

The leader and the checker must get different ones, which the script can still parse. Words of the format, such as keys
and labels, are nearly always in the request. So only the words that the request lacks are altered.
"""

from __future__ import annotations

import re
import zlib
from collections.abc import Sequence
from functools import cached_property

from lookahead.core.messages import Part, Request
from lookahead.transport import framing

_ALIKE = 0.7
"""A sample is used if its request is at least this alike, as a share of the best likeness."""
_COMPARED_BYTES = 4096  # At each end of a request.
_TELLING = 5  # A shorter word may be in a request by chance.
_WORD = re.compile(rb"\\+u[0-9a-fA-F]{4}|\\+.|([A-Za-z0-9]+)")
_VALUE_WORD = re.compile(_WORD.pattern + rb'(\\?"?:)?')
_STRING = re.compile(rb'(?:"(\w+)":\s*)?"((?:[^"\\]++|\\.)*+)"(:?)')
_ABOUT_THE_ANSWER = re.compile(rb"(?i).*(id|type|role|object|reason|status|name|model|version|tier|fingerprint|_at)")
_STREAMS = re.compile(rb'"stream":\s*true')
_LETTERS = b"abcdef", b"ghijklmnopqrstuvwxyz", b"ABCDEF", b"GHIJKLMNOPQRSTUVWXYZ"
_CIPHERS = [
    bytes.maketrans(b"".join(_LETTERS) + b"123456789", b"".join(row[n:] + row[:n] for row in _LETTERS) + b"212345678")
    for n in range(1, 6)
]


def words_in(text: bytes) -> set[bytes]:
    return set(_WORD.findall(text))


def _outline(request: Request) -> set[bytes]:
    return words_in(b" ".join([request.url.encode(), request.body[:_COMPARED_BYTES], request.body[-_COMPARED_BYTES:]]))


def _kind(tool: str, request: Request) -> tuple[object, ...]:
    """Answers to requests of different kinds have different forms."""
    return tool, request.url if request.body else "", bool(_STREAMS.search(request.body))


class Sample:
    """A request that the script has made, and its answer."""

    def __init__(self, tool: str, request: Request, parts: tuple[Part, ...]) -> None:
        self._tool, self._request, self.parts = tool, request, parts

    @cached_property
    def kind(self) -> tuple[object, ...]:
        return _kind(self._tool, self._request)

    @cached_property
    def outline(self) -> set[bytes]:
        return _outline(self._request)

    @cached_property
    def can_be_altered(self) -> bool:
        return bool(self.altered(0)[1])

    @cached_property
    def _kept_words(self) -> set[bytes]:
        return words_in(self._request.body) | {b"false", b"10", b"100"}

    def altered(self, turn: int) -> tuple[tuple[Part, ...], set[bytes]]:
        """The answer with other words, and those words. They differ from one turn to the next."""
        head, data, new_words = self.parts[0].head, b"".join(part.data for part in self.parts), set()
        assert head
        if framing.header(head.headers, "content-encoding"):
            try:
                data = zlib.decompress(data, zlib.MAX_WBITS | 32)
            except zlib.error:
                return self.parts, set()

        def alter_word(found: re.Match[bytes]) -> bytes:
            word = found[1]
            if not word or found[2] or word in self._kept_words or (word.isalpha() and len(word) < _TELLING):
                return found[0]
            new_words.update({new := word.translate(_CIPHERS[turn % len(_CIPHERS)])} - {word})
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

    def choose(self, tool: str, request: Request, turn: int, for_leader: bool) -> tuple[Part, ...] | None:
        """The answer to go on with, or None if the two processes cannot be given different ones.

        Similar samples take turns, so that a loop which goes on until the model says so comes to its end.
        """
        kind, outline = _kind(tool, request), _outline(request)
        samples = [sample for sample in self._samples if sample.kind == kind]
        likeness = {sample: len(outline & sample.outline) / len(outline | sample.outline) for sample in samples}
        ranked = sorted(likeness.values(), reverse=True)
        alike = [sample for sample in samples if likeness[sample] >= _ALIKE * ranked[0]]
        if alike and self._may_alter and all(sample.can_be_altered for sample in alike):
            if not for_leader:
                return alike[(turn + 1) % len(alike)].parts
            parts, words = alike[turn % len(alike)].altered(turn)
            self._altered_words.update(word for word in words if len(word) >= _TELLING)
            return parts
        if len(samples) < 2:
            return None
        alike = [sample for sample in samples if likeness[sample] >= _ALIKE * ranked[1]][for_leader::2]
        return alike[turn % len(alike)].parts

    def are_quoted_in(self, request: Request) -> bool:
        return not self._altered_words.isdisjoint(words_in(request.url.encode() + b" " + request.body))
