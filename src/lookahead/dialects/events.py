"""Parses the text of a response into its events, as it comes. A document is one event, and an array is several."""

from __future__ import annotations

import json
import re
from typing import Any

from lookahead.dialects.dialect import objects

_MOST_HELD = 128 << 20
_END, _FAILURES = (b"[DONE]",), (b"error", b"response.failed")  # These count with no JSON.
_VECTOR = re.compile(rb"\[[-+0-9.eE, \n]{1024,}+\]")  # An embedding says nothing, and takes long to parse.


class Events:
    def __init__(self, is_document: bool) -> None:
        """Unless the body `is_document`, each of its lines may be an event, with or without `data:` before it."""
        self._is_document = is_document
        self._rest = bytearray()  # What has not been looked at.
        self._lines: list[bytes] = []  # Of an event that takes several.

    def feed(self, data: bytes, last: bool) -> tuple[bytes, list[dict[str, Any]]]:
        """Return the text that is now whole, and the events that have ended. Raises `ValueError` for a huge one."""
        if len(self._rest) > _MOST_HELD:
            raise ValueError("an event is too large to read")
        end = len(data) if last else 0 if self._is_document else max(data.rfind(b"\n"), data.rfind(b"\r", 0, -1)) + 1
        if not (end or last):
            self._rest += data
            return b"", []
        text, self._rest = bytes(self._rest) + data[:end], bytearray(data[end:])
        if self._is_document and (events := events_in(text)) is not None:
            return text, events
        found = [event for line in text.splitlines() for event in self._read(line)]
        return text, found + self._end_event() if last else found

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


def events_in(text: bytes) -> list[dict[str, Any]] | None:
    """Return the object or objects that a text holds, or None if it is not JSON."""
    document = parsed(_VECTOR.sub(b"[0]", text))
    return None if document is None else objects(document if isinstance(document, list) else [document])


def parsed(text: bytes) -> object:
    try:
        return json.loads(text.decode("utf-8-sig", "replace"))
    except (ValueError, RecursionError):
        return None
