"""Whether a request asks a model for a streamed answer, as far as its bytes tell before it is sent."""

from __future__ import annotations

import re

from lookahead.core.messages import Call, Request
from lookahead.dialects import dialect_of, ollama

_FIELD = re.compile(rb'"stream"\s*:\s*([^\s,}]+)')
_OFF = b"false", b"null"


def asks_for_stream(request: Request) -> bool | None:
    """Tell whether a model is asked to stream its answer. Return None for any other request, which cannot tell."""
    dialect = dialect_of(request.url) if request.method == "POST" else None
    if dialect is None:
        return None
    action = request.url.partition("?")[0].rstrip("/").rpartition("/")[2]
    if "stream" in action.lower():
        return True
    values = _FIELD.findall(request.body)
    streams_unasked = dialect in ollama.DIALECTS and action != "embed"
    return any(value not in _OFF for value in values) or (streams_unasked and b"false" not in values)


def place_of(call: Call, request: Request) -> str:
    """Name the calls that a script is expected to read alike: those from one line to one server, streamed or not."""
    origin = "/".join(request.url.split("/", 3)[:3])
    return f"{call.line} {call.tool} {request.method} {origin} {asks_for_stream(request)}"
