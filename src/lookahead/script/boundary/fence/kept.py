"""Sockets with no adapter that a tool opens and leaves open, as a library does that connects on first use.

Replay skips that tool, so the connection is not there afterwards. Two things follow. A later send on it raises no audit
event, so the socket itself has to tell of it. And its server may have kept state for it, such as a transaction, which a
new connection lacks, so a resumed attempt parks before it makes one.
"""

from __future__ import annotations

import sys
from _weakref import ref
from contextlib import suppress
from functools import cache

from lookahead.process.origin import is_chore

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_SENDS = "send", "sendall", "sendmsg", "sendfile", "write"


class Kept:
    def __init__(self, on_send: Callable[[], None], is_in_tool: Callable[[], object]) -> None:
        self._on_send, self._is_in_tool = on_send, is_in_tool
        # By descriptor: the sockets that no tool has opened, and whom each tells of its sends.
        self._outside: dict[int, tuple[Callable[[], Any], Callable[[], None]]] = {}
        self._opened: dict[int, tuple[object, Callable[[], Any]]] = {}  # By descriptor: the tool call, and the socket.
        self._left: dict[int, Callable[[], Any]] = {}  # By descriptor: the sockets that have outlived their tools.
        self._telling = cache(self._make_telling)

    def opening(self, call: object, sock: Any) -> bool:
        """False if this kind of socket cannot be followed."""
        try:
            self._opened[sock.fileno()] = call, ref(sock)
        except TypeError:
            return False
        return True

    def opening_outside(self, sock: Any) -> None:
        """The connection is an unrecorded send already. A tool that uses it makes one of its own."""
        self._follow(sock.fileno(), sock, self._on_send_in_tool)

    def opening_in_chore(self, sock: Any) -> None:
        """An import may connect unrecorded, but what the script then sends there is its own."""
        self._follow(sock.fileno(), sock, self._on_send_after_chore)

    def _follow(self, fd: int, sock: Any, on_send: Callable[[], None]) -> None:
        with suppress(TypeError):  # A bare `_socket.socket` cannot be followed.
            self._outside[fd] = ref(sock), on_send
            sock.__class__ = self._telling(sock.__class__, on_send)

    def _on_send_after_chore(self) -> None:
        if not is_chore(sys._getframe(), sends=True):
            self._on_send()

    def _on_send_in_tool(self) -> None:
        if self._is_in_tool():
            self._on_send()

    def wrapping(self, fd: object, sock: Any) -> None:
        """A new object takes over a descriptor, as when TLS begins."""
        if type(fd) is int and fd in self._opened:
            self._opened[fd] = self._opened[fd][0], ref(sock)
        elif type(fd) is int and fd in self._outside and (old := self._outside[fd][0]()) and old.fileno() == fd:
            self._follow(fd, sock, self._outside[fd][1])

    def left_by(self, call: object) -> bool:
        """Whether a tool call that is ending leaves any open. Those tell of their sends from now on."""
        mine = [self._opened.pop(fd)[1]() for fd, (owner, _) in self._opened.copy().items() if owner is call]
        left = [sock for sock in mine if sock is not None and sock.fileno() >= 0]
        for sock in left:
            self._left[sock.fileno()] = ref(sock)
            sock.__class__ = self._telling(sock.__class__, self._on_send)
        return bool(left)

    def is_any_left(self) -> bool:
        return any((sock := left()) is not None and sock.fileno() >= 0 for left in list(self._left.values()))

    def _make_telling(self, kind: type, on_send: Callable[[], None]) -> type:
        def telling(real: Callable[..., Any]) -> Callable[..., Any]:
            def send(*args: Any, **kwargs: Any) -> Any:
                on_send()
                return real(*args, **kwargs)

            return send

        sends = {name: telling(getattr(kind, name)) for name in _SENDS if hasattr(kind, name)}
        return type(kind.__name__, (kind,), {"__slots__": (), "__module__": kind.__module__, "tells": True, **sends})
