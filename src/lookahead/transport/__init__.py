"""Catches the script's HTTP requests below the libraries that it uses, and above their sockets.

A hook (`on_httpcore`, `on_urllib3`, `on_urllib`, `on_aiohttp`) describes each request as a `Request`, and gets an
`Answer` from the runtime. The answer may come from the gateway, from the record, or from the script's own transport.
The library cannot tell which, because of three rules.

1. A request is *portable*, so that someone else may send it, only if the whole stack below the hook is known and
   untouched (`stack`), and all of its settings can go with it (`trust`, `clients`). Otherwise the script sends it.
2. Only a response that every client reads alike is taken apart (`http1`). The library's own parser reads any other.
3. An error is not translated. The socket fails again below the library, which raises what it always does (`failures`).

`digests`, `cookies` and `routes` say which requests are the same, and which may start early.
"""

from __future__ import annotations

import sys
from _contextvars import ContextVar
from time import monotonic

from lookahead.transport import digests
from lookahead.transport.digests import digest_of, replay_digest_of
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from types import ModuleType
    from typing import Any

    from lookahead.transport.routes import Routes

__all__ = ["digest_of", "install", "replay_digest_of"]

_NEVER = float("inf")
_MOST_WAITS = 64  # That are remembered for one answer.

in_own_transport = ContextVar("lookahead.in_own_transport", default=False)
"""True while the script's own transport sends a request, also in the tasks that it starts. A replay skips all that."""


class Handover:
    """When the script made a request, and when it was waiting for a part of the answer."""

    __slots__ = "_earlier", "_is_over", "_since", "asked", "had"

    def __init__(self) -> None:
        self.asked = self._since = monotonic()
        self.had = _NEVER  # When its latest wait ended.
        self._earlier: list[tuple[float, float]] = []
        self._is_over = False

    def begin(self) -> None:
        """The script waits for another part."""
        if self.had != _NEVER and not self._is_over:
            self._earlier.append((self._since, self.had))
            del self._earlier[:-_MOST_WAITS]
            self._since, self.had = monotonic(), _NEVER

    def end(self) -> None:
        self.had = min(self.had, monotonic())

    def close(self) -> None:
        """Further waits are not for anything that the gateway has."""
        self._is_over = True
        self.end()

    def waited(self, start: float, end: float) -> float:
        """Return for how many seconds it was waiting between these times."""
        waits = *self._earlier, (self._since, self.had)
        return sum(max(0.0, min(had, end) - max(since, start)) for since, had in waits)


class Line:
    """By this a task hangs up on an exchange that another thread is still waiting in, or has yet to begin."""

    def __init__(self) -> None:
        self.is_given_up = False
        self.handover = Handover()
        self.task: object = None  # That of asyncio.
        self.key = ""  # Of its step, once it has one.
        self.on_give_up: Callable[[], None] | None = None  # Set by the exchange.
        self.is_read_ahead = False  # It is the library that waits for more, and not the script.
        self.callers: list[Any] = []  # The task's `origin.callers`, while it waits for the answer to begin.
        self.deadline = 0.0  # By when the waiting task will hang up, if that is known.
        self.await_loop: Callable[[], object] = bool  # Returns once a cancellation under way has reached the task.


def trios_deadline() -> float:
    """When this task's timeout runs out, or 0. A quick replay comes to a wait with more time left than the run had."""
    try:
        trio = sys.modules["trio"]
        left: float = trio.current_effective_deadline() - trio.current_time()
    except (KeyError, AttributeError, RuntimeError):
        return 0.0
    return monotonic() + left if left < float("inf") else 0.0


line: ContextVar[Line | None] = ContextVar("lookahead.line", default=None)
keyless: ContextVar[Line | None] = ContextVar("lookahead.keyless", default=None)
"""It is given the key of the next exchange, for a pool that wants to know whose turn that is."""

_HOOKS = {
    "socket": "stack",
    "asyncio": "stack",
    "ssl": "trust",
    "truststore._api": "trust",
    "httpcore": "on_httpcore",
    "httpcore2": "on_httpcore",
    "urllib3": "on_urllib3",
    "urllib.request": "on_urllib",
    "aiohttp": "on_aiohttp",
}
_VERSIONS = {"aiohttp": ((3, 12), (4,)), "httpcore": ((0, 17, 3), (2,)), "urllib3": ((1, 26), (3,))}
"""The hooks use these libraries' private parts, as they are from the first version on, and below the second."""
_hooked: set[str] = set()


def install(volatile_headers: Iterable[str] = (), routes: Routes | None = None) -> None:
    """Hook each library when it is imported, or now if it has been. Imports none of them."""
    digests.ignore(volatile_headers)
    for library in _HOOKS:
        when_imported(library, _hook)
    if routes:
        from lookahead.transport import on_socket

        when_imported("socket", lambda socket: on_socket.hook(socket, routes))
        when_imported("ssl", on_socket.hook_tls)


def _hook(library: ModuleType) -> None:
    name = library.__name__  # Not always the name imported: httpcore2 can stand in for httpcore.
    if name in _HOOKS and name not in _hooked and _fits(library):
        _hooked.add(name)
        try:
            __import__(f"{__name__}.{_HOOKS[name]}", fromlist=["hook"]).hook(library)
        except AttributeError:  # Another version, or another package under this name. The script must still run.
            from lookahead.transport import stack

            stack.is_unknown = True


def _fits(library: ModuleType) -> bool:
    """Any other version sends by itself, as a client on raw sockets does."""
    if not (bounds := _VERSIONS.get(library.__name__)):
        return True
    parts = str(getattr(library, "__version__", "")).split(".")
    return bounds[0] <= tuple(int(part) for part in parts if part.isdecimal()) < bounds[1]
