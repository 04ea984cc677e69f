"""Which key and route a request has, since a provider may limit each apart from the others."""

from __future__ import annotations

import zlib

from lookahead.core.messages import Request
from lookahead.quota.congestion import Scope

_KEY_HEADERS = ("authorization", "api-key", "x-api-key", "x-goog-api-key", "private-token", "x-auth-token")
_SIGNED = "AWS4-"  # Only the start of such a header stays the same.


def scope_of(request: Request | None, is_declared: bool) -> Scope:
    """The calls of a declared quota share one limit, whatever their keys."""
    if request is None:
        return Scope()
    keys = (value for name, value in request.headers if name.lower() in _KEY_HEADERS)
    key = " ".join(sorted(value.partition("/")[0] if value.startswith(_SIGNED) else value for value in keys))
    steps = request.url.partition("?")[0].split("/")[3:]
    route = "/".join([request.method, *(step for step in steps if not any(map(str.isdigit, step)))])
    return Scope(0 if is_declared else _short_hash(key), _short_hash(route))


def _short_hash(text: str) -> int:
    """Other gateways read it from the store, so it is too short to give a key away."""
    return 1 + zlib.crc32(text.encode(errors="replace")) % 0xFFFF
