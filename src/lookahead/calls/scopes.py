"""Which key, model and route a request has, since a provider may limit each apart from the others."""

from __future__ import annotations

import zlib
from collections.abc import Iterable
from fnmatch import fnmatchcase

from lookahead.core.messages import Request
from lookahead.core.quotas import base_of, selector_of
from lookahead.quota.congestion import Scope

_KEY_HEADERS = ("authorization", "api-key", "x-api-key", "x-goog-api-key", "private-token", "x-auth-token")
_KEY_PARAMETERS = ("key=", "api_key=", "apikey=", "access_token=")
_SIGNED = "AWS4-"  # Only the start of such a header stays the same.


def scope_of(request: Request | None, model: str) -> Scope:
    """`model` is empty unless the request asks one."""
    if request is None:
        return Scope()
    path, key = request.url.partition("?")[0], " ".join(sorted(_keys_of(request)))
    route = "/".join([request.method, *(step for step in path.split("/")[3:] if not any(map(str.isdigit, step)))])
    return Scope(_short_hash(f"{key} {model}"), _short_hash("" if model else route))


def host_of(url: str) -> str:
    return url.partition("://")[2].partition("/")[0].partition("?")[0].rpartition("@")[2].lower()


class Selectors:
    """The quotas that name a model or a key."""

    def __init__(self, names: Iterable[str] = ()) -> None:
        found = [(name, *selector_of(name)) for name in sorted(names) if base_of(name) != name]
        self._by_base: dict[str | None, list[tuple[str, str, str]]] = {}
        for each in sorted(found, key=lambda each: not any(each[1:])):  # The one for all other calls goes last.
            self._by_base.setdefault(base_of(each[0]), []).append(each)

    def divides(self, quota: str | None) -> bool:
        return quota in self._by_base

    def choose(self, quota: str | None, request: Request | None, model: str) -> str | None:
        """Return the quota that covers a request whose mark names `quota`."""
        for name, pattern, ending in self._by_base.get(quota, ()):
            has_key = not ending or any(key.endswith(ending) for key in _keys_of(request))
            if has_key and (not pattern or (model and fnmatchcase(model, pattern))):
                return name
        return quota


def _keys_of(request: Request | None) -> list[str]:
    if request is None:
        return []
    query = request.url.partition("?")[2]
    keys = [value for name, value in request.headers if name.lower() in _KEY_HEADERS]
    keys += [parameter for parameter in query.split("&") if parameter.lower().startswith(_KEY_PARAMETERS)]
    return [value.partition("/")[0] if value.startswith(_SIGNED) else value for value in keys]


def _short_hash(text: str) -> int:
    """Other gateways read it from the store, so it is too short to give a key away."""
    return 1 + zlib.crc32(text.encode(errors="replace")) % 0xFFFF
