"""Which key, model and route a request has, since a provider may limit each apart from the others."""

from __future__ import annotations

import zlib

from lookahead.core.messages import Request
from lookahead.quota.congestion import Scope

_KEY_HEADERS = ("authorization", "api-key", "x-api-key", "x-goog-api-key", "private-token", "x-auth-token")
_KEY_PARAMETERS = ("key=", "api_key=", "apikey=", "access_token=")
_SIGNED = "AWS4-"  # Only the start of such a header stays the same.


def scope_of(request: Request | None, model: str) -> Scope:
    """`model` is empty unless the request asks one."""
    if request is None:
        return Scope()
    path, _, query = request.url.partition("?")
    keys = [value for name, value in request.headers if name.lower() in _KEY_HEADERS]
    keys += [parameter for parameter in query.split("&") if parameter.lower().startswith(_KEY_PARAMETERS)]
    key = " ".join(sorted(value.partition("/")[0] if value.startswith(_SIGNED) else value for value in keys))
    route = "/".join([request.method, *(step for step in path.split("/")[3:] if not any(map(str.isdigit, step)))])
    return Scope(_short_hash(f"{key} {model}"), _short_hash("" if model else route))


def _short_hash(text: str) -> int:
    """Other gateways read it from the store, so it is too short to give a key away."""
    return 1 + zlib.crc32(text.encode(errors="replace")) % 0xFFFF
