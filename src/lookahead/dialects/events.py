"""Parses the text of a response into its events, as it comes. A document is one event, and an array is several.

Most events of a stream differ from the one before only in the model's words. They say nothing new of how the answer
stands, so they are left out unparsed. See journal/repeated-events.md.
"""

from __future__ import annotations

import json
import re
from typing import Any

from lookahead.dialects.dialect import objects

_MOST_HELD = 128 << 20
_END, _FAILURES = (b"[DONE]",), (b"error", b"response.failed")  # These count with no JSON.
_VECTOR = re.compile(rb"\[[-+0-9.eE, \n]{1024,}+\]")  # An embedding says nothing, and takes long to parse.
# No value of these fields says how an answer stands. Inside a string a quote is escaped, so words cannot pose as one.
_WORDS = b"content|reasoning_content|text|reasoning|thinking|arguments|partial_json|response|delta"
_PADDING = b"obfuscation|p|created_at"
_STRING = rb'(?:[^"\\\r\n]++|\\[^\r\n])*+'
_VARYING = re.compile(
    rb'"(?:(?:%s)" *: *"(%s)|(?:%s)": ?"%s|sequence_number": ?[0-9]++)' % (_WORDS, _STRING, _PADDING, _STRING)
)
_MOST_KNOWN = 8


class Events:
    def __init__(self, is_document: bool) -> None:
        """Unless the body `is_document`, each of its lines may be an event, with or without `data:` before it."""
        self._is_document = is_document
        self._rest = bytearray()  # What has not been looked at.
        self._lines: list[bytes] = []  # Of an event that takes several.
        self._known: set[bytes] = set()  # The shapes of the last event, and of the lines since that were no event.
        self.written = 0  # The likely tokens in the model's words so far.

    def feed(self, data: bytes, last: bool) -> list[dict[str, Any]]:
        """Return the events that have ended, without repeats. Raises `ValueError` for a huge one."""
        if len(self._rest) > _MOST_HELD:
            raise ValueError("an event is too large to read")
        end = len(data) if last else 0 if self._is_document else max(data.rfind(b"\n"), data.rfind(b"\r", 0, -1)) + 1
        if not (end or last):
            self._rest += data
            return []
        text, self._rest = bytes(self._rest) + data[:end], bytearray(data[end:])
        pieces = _VARYING.split(text)
        self.written += _tokens_in(list(filter(None, pieces[1::2])))
        if self._is_document and (events := events_in(text)) is not None:
            return events
        shapes, found = b"\0".join(pieces[::2]).splitlines(), []
        if not self._known.issuperset(shapes):
            for line, shape in zip(text.splitlines(), shapes, strict=True):
                if shape not in self._known:
                    found += self._read_new(line, shape)
        return found + self._end_event() if last else found

    def _read_new(self, line: bytes, shape: bytes) -> list[dict[str, Any]]:
        """Read a line, and remember its shape if another such line would change nothing."""
        stands_alone, events = not self._lines, self._read(line)
        if events or self._lines:
            self._known.clear()
        if stands_alone and not self._lines and len(self._known) < _MOST_KNOWN:
            self._known.add(shape)
        return events

    def _read(self, line: bytes) -> list[dict[str, Any]]:
        if not line:
            return self._end_event()
        text = line.removeprefix(b"data:").strip()
        if (name := text.removeprefix(b"event:").strip()) in (_FAILURES if line.startswith(b"event:") else _END):
            return [{"type": name.decode()}]
        if not self._lines:
            events = events_in(text) if text.startswith((b"{", b"[")) else []
            if events is not None:
                return events
        self._lines.append(text)
        return []

    def _end_event(self) -> list[dict[str, Any]]:
        """Lines that make no event together began with a damaged one, which must not hide the others."""
        lines, self._lines = self._lines, []
        events = events_in(b"\n".join(lines)) if lines else []
        return [event for line in lines for event in events_in(line) or ()] if events is None else events


def _tokens_in(texts: list[bytes]) -> int:
    """Each event has at least one. An escape stands for a letter of up to three bytes."""
    if b"\\u" in b"".join(texts):
        return sum([(len(text) - 3 * text.count(b"\\u")) // 4 or 1 for text in texts])
    return sum([len(text) // 4 or 1 for text in texts])


def events_in(text: bytes) -> list[dict[str, Any]] | None:
    """Return the object or objects that a text holds, or None if it is not JSON."""
    document = parsed(_VECTOR.sub(b"[0]", text))
    return None if document is None else objects(document if isinstance(document, list) else [document])


def parsed(text: bytes) -> object:
    try:
        return json.loads(text.decode("utf-8-sig", "replace"))
    except (ValueError, RecursionError):
        return None
