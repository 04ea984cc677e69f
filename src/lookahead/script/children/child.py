"""A child of the script, such as a pool's worker. Its calls keep to the quotas, but are not recorded."""

from __future__ import annotations

import _socket
import os
import sys
from contextlib import suppress

from lookahead.core import marks
from lookahead.core.errors import say
from lookahead.core.messages import Forked
from lookahead.process import origin, proc
from lookahead.process.threads import allocate_lock
from lookahead.script.children import lazy_tools, programs
from lookahead.script.children.worker_slots import RunEnded, WorkerSlots
from lookahead.script.link import Link
from lookahead.script.ordering import sleeps
from lookahead.script.patches import wrap
from lookahead.transport.imports import when_imported
from lookahead.transport.routes import Routes

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any, NoReturn

    from lookahead.core.marks import Exchange, Tool
    from lookahead.core.messages import Request
    from lookahead.script.replay.position import Scope


def offer(link: Link) -> _socket.socket | None:
    """Before a child starts: have the agent connect to a socket that the child will inherit."""
    if sys.platform != "linux":
        return None
    address = f"\0lookahead-{os.urandom(12).hex()}"
    listener = _socket.socket(_socket.AF_UNIX)
    listener.bind(proc.address_for(address.encode()))
    listener.listen()
    link.send(Forked(address))
    link.drain()
    return listener


def held_in(scope: Scope) -> frozenset[str]:
    """The quotas of which the tool calls in progress on this thread of the script have a slot."""
    return frozenset(body.call.quota or "" for body in scope.bodies() if body.holds_slot)


def _orphaned(*_: object) -> NoReturn:
    say("the run has ended, so this process can get no quota")
    os._exit(1)


def _ended(*_: object) -> NoReturn:
    raise RunEnded


class ChildRuntime:
    def __init__(
        self, listener: _socket.socket, limited: set[str] | None, held: frozenset[str], routes: Routes
    ) -> None:
        """`held` names the quotas of which the forking tool call has a slot, which one child at a time may borrow.

        Another program does not know which are `limited`, has a connected `listener`, and may outlive the run.
        """
        self._listener, self._limited, self._routes = listener, limited, routes
        self.inherit(held)
        self._note_socket(listener)
        self._link = Link(listener.detach(), _ended, _ended) if limited is None else None
        self._connecting = allocate_lock()
        self._next: _socket.socket | None = None
        when_imported("threading", lambda module: wrap(module.Thread, "start")(self._delegate))
        when_imported(
            "concurrent.futures.thread", lambda pools: wrap(pools.ThreadPoolExecutor, "submit")(self._delegate)
        )
        os.register_at_fork(before=self._before_fork, after_in_parent=self._in_parent, after_in_child=self._in_child)

    def inherit(self, held: frozenset[str]) -> None:
        self._slots = WorkerSlots(lambda: None if self._is_cut_off() else self._connect(), self._limited, held)

    def held(self) -> frozenset[str]:
        """The quotas of which a child that began now might borrow a slot."""
        return self._slots.held()

    def offer(self) -> _socket.socket | None:
        return offer(self._connect())

    def call(self, tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        if self._is_cut_off():
            return marks.runtime.call(tool, args, kwargs) if marks.runtime else tool.function(*args, **kwargs)
        code = getattr(tool.function, "__code__", None)
        is_lazy = bool(getattr(code, "co_flags", 0) & origin.RESUMABLE)
        with self._slots.in_tool(tool.name, tool.quota, takes_slot=not is_lazy):
            made = tool.function(*args, **kwargs)
        if tool.quota and (is_lazy or hasattr(tool.function, "__wrapped__")):
            return lazy_tools.within(lambda: self._slots.in_tool(tool.name, tool.quota), made)
        return made

    def exchange(self, request: Request, direct: Callable[[], Exchange]) -> Exchange:
        route = self._routes.find(request)
        return self._slots.exchange(request, route.quota if route else None, direct)

    def sleep(self, seconds: float) -> None:
        sleeps.plain(seconds)

    def call_id(self) -> str | None:
        return None

    def _delegate(self, plain: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        self._slots.delegate()
        return plain(*args, **kwargs)

    def _connect(self) -> Link:
        with self._connecting:
            while self._link is None:
                self._listener.settimeout(None)
                fd, caller = self._listener._accept()  # type: ignore[attr-defined]
                peer = _socket.socket(fileno=fd)
                if proc.address_for(os.fsencode(caller)) == self._listener.getsockname():
                    self._note_socket(peer)
                    self._link = Link(peer.detach(), _orphaned, _orphaned)
                peer.close()
            return self._link

    def _note_socket(self, socket: _socket.socket) -> None:
        self._socket = socket.fileno(), os.fstat(socket.fileno()).st_ino  # In one piece, for other threads.

    def _is_cut_off(self) -> bool:
        """A daemon closes all its descriptors. It then looks for the run as any other program would."""
        fd, inode = self._socket
        with suppress(OSError):
            if os.fstat(fd).st_ino == inode:
                return False
        if marks.runtime is self:
            self._listener.detach()
            if self._link:
                self._link.detach()
            marks.runtime, self._socket = None, (-1, 0)
            join()
        return True

    def _before_fork(self) -> None:
        is_joined = marks.runtime is self and not self._is_cut_off()
        self._next = self.offer() if is_joined and self._limited is not None else None

    def _in_parent(self) -> None:
        if self._next:
            self._next.close()

    def _in_child(self) -> None:
        if self._limited is None and self._link and marks.runtime is self:
            self._link.close()
            marks.runtime = None
            join()
        elif self._next and self._link:
            self._listener.close()
            self._link.close()
            self._listener, self._link, self._connecting = self._next, None, allocate_lock()
            self._note_socket(self._listener)
            self.inherit(self.held())


def join() -> None:
    """In a process with no runtime: keep to the quotas of the run that started it, if one did."""
    if peer := programs.find_run():
        serve(peer)


def serve(peer: Any) -> None:
    marks.runtime = ChildRuntime(peer, None, frozenset(), Routes(()))
