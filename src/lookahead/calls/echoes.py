"""An early request has tracing ids that the shadow drew. An answer that repeats one is no answer to the script's."""

from __future__ import annotations

from collections.abc import Callable

from lookahead.core.messages import Part
from lookahead.dialects.reader import decoder
from lookahead.transport import framing


class Echoes:
    """Give it each part of one response in turn."""

    def __init__(self, ids: list[bytes]) -> None:
        self.are_found = False
        self._ids, self._tail = ids, b""
        self._decode: Callable[[bytes], bytes] | None = None

    @property
    def are_possible(self) -> bool:
        return bool(self._ids)

    def read(self, part: Part) -> None:
        if not self._ids or self.are_found:
            return
        if part.head:
            self._tail = ascii(part.head.headers).encode()
            self._decode = decoder(framing.header(part.head.headers, "content-encoding").lower())
        try:
            text = self._tail + (self._decode(part.data) if self._decode else part.data)
        except Exception:  # Each decoder has errors of its own. The script's library will report a damaged body.
            text = self._tail
        self.are_found = any(one in text for one in self._ids)
        self._tail = text[-max(map(len, self._ids)) :]
