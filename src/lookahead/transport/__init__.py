"""Catches the script's HTTP requests at the transports of the libraries that it uses."""

from __future__ import annotations

from lookahead.transport import digests
from lookahead.transport.digests import digest_of, replay_digest_of
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable
    from types import ModuleType

__all__ = ["digest_of", "install", "replay_digest_of"]

_HOOKS = {
    "ssl": "trust",
    "httpx": "on_httpx",
    "httpx2": "on_httpx",
    "urllib3": "on_urllib3",
    "urllib.request": "on_urllib",
    "aiohttp": "on_aiohttp",
}
_hooked: set[str] = set()


def install(volatile_headers: Iterable[str] = ()) -> None:
    """Hook each library when it is imported, or now if it has been. Imports none of them."""
    digests.ignore(volatile_headers)
    for library in _HOOKS:
        when_imported(library, _hook)


def _hook(library: ModuleType) -> None:
    name = library.__name__  # Not always the name imported: httpx2 can stand in for httpx.
    if name in _HOOKS and name not in _hooked:
        _hooked.add(name)
        __import__(f"{__name__}.{_HOOKS[name]}", fromlist=["hook"]).hook(library)
