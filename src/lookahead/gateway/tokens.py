"""How many tokens a model request counts for, as far as its bytes tell."""

from __future__ import annotations

import re
import zlib

from lookahead.core.messages import Part
from lookahead.transport import framing

_MOST_OUTPUT = re.compile(rb'"max_(?:completion_|output_)?tokens"\s*:\s*(\d{1,9})')
_USAGE = re.compile(rb'"(total|input|output)_tokens"\s*:\s*(\d{1,9})')
_BYTES_A_TOKEN = 3  # English has about 4. Too high an estimate costs time, and too low a one costs a refusal.
_USUAL_OUTPUT = 256
_MOST_INFLATED = 8 << 20  # Of one part.


class Meter:
    """Reads the usage that a response states. A stream may state it several times, as running totals."""

    def __init__(self, request: bytes) -> None:
        most = _MOST_OUTPUT.search(request)
        self._least = len(request) // _BYTES_A_TOKEN + (int(most[1]) if most else 0)
        self.estimate = self._least + (0 if most else _USUAL_OUTPUT)
        self._usage: dict[bytes, int] = {}
        self._inflater: zlib._Decompress | None = None

    @property
    def tokens(self) -> int:
        """Some servers go by the request alone, so only what was allowed for an answer of any length is refunded."""
        stated = self._usage.get(b"total") or sum(self._usage.values())
        return max(stated, self._least) if stated else self.estimate

    def read(self, part: Part) -> None:
        if part.head and framing.header(part.head.headers, "content-encoding") in ("gzip", "deflate"):
            self._inflater = zlib.decompressobj(zlib.MAX_WBITS | 32)  # Either header.
        try:
            text = self._inflater.decompress(part.data, _MOST_INFLATED) if self._inflater else part.data
        except zlib.error:
            return
        self._usage.update((name, int(number)) for name, number in _USAGE.findall(text))
