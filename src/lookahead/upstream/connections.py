"""A node's connections to servers: who may use each one next.

A connection is *shared* by all runs for as long as it has carried only reads that say by themselves who is asking.
Once it has carried a side effect or a sign-in, it is *owned* by one client of one run, as it would be under plain
Python, and lasts as long as that client would have kept it.

But if requests that Python would have sent on it go by another way, it stands idle because of us. A server or router
may drop it then, and a side effect is not sent twice. So such a *bypassed* one is not used after a pause.
"""

from __future__ import annotations

import asyncio
from collections.abc import Hashable
from typing import cast

from lookahead.core.messages import Failure
from lookahead.transport.http1 import IDLE_SECONDS, Server
from lookahead.upstream.pacing import Response

Owner = tuple[Hashable, str]  # An attempt at a run, and a client of its script.

_CLOSE_SECONDS = 1.0
_BLOCKING_SECONDS = 1.0  # For how long an idle connection may keep others from a server that takes one at a time.
SAFE_IDLE_SECONDS = 1.0  # A server that closes a connection sooner would have done so under Python too.
_SWEEP_SECONDS = 0.5
_SLICE = 1 << 18
_MOST_OWNED = 100  # Idle, for one client and server.


class Pool:
    """The idle connections. Use it from one event loop."""

    def __init__(self) -> None:
        self._shared: dict[Server, list[Connection]] = {}  # Oldest first.
        self._owned: dict[Owner, dict[Server, list[Connection]]] = {}
        self._ports: dict[tuple[str, int], Port] = {}
        self._sweep: asyncio.TimerHandle | None = None

    def port(self, server: Server) -> Port:
        """Call it before connecting."""
        self._sweep = self._sweep or asyncio.get_running_loop().call_later(_SWEEP_SECONDS, self._expire)
        port = self._ports.get(server[:2]) or self._ports.setdefault(server[:2], Port())
        for connection in () if port.serves_many else list(port.open):
            if connection.is_idle and connection.owner is None:
                connection.close()
        port.used_at = asyncio.get_running_loop().time()
        return port

    def take(self, server: Server, owner: Owner | None, may_share: bool, keep_alive: float | None) -> Connection | None:
        """Never one that has been idle for longer than the script's own client would trust it."""
        now = asyncio.get_running_loop().time()
        trusted = float("inf") if keep_alive is None else keep_alive
        owned = self._owned.get(owner, {}).get(server) if owner else None
        for idle in owned, self._shared.get(server) if may_share else None:
            while idle:
                connection = idle.pop()
                is_doubted = connection.is_bypassed and not connection.has_signed_in
                until = connection.idle_since + (min(trusted, SAFE_IDLE_SECONDS) if is_doubted else trusted)
                if connection.is_open() and now < min(connection.idle_until, until):
                    connection.is_idle = connection.is_bypassed = False
                    return connection
                connection.close()
        return None

    def keep(self, server: Server, connection: Connection, keep_alive: float | None) -> None:
        port, now = connection.port, asyncio.get_running_loop().time()
        if connection.owner:
            idle = self._owned.setdefault(connection.owner, {}).setdefault(server, [])
            seconds = float("inf") if keep_alive is None else keep_alive
            if len(idle) >= _MOST_OWNED:
                idle.pop(0).close()
        else:
            idle = self._shared.setdefault(server, [])
            seconds = IDLE_SECONDS if port.serves_many else _BLOCKING_SECONDS * (len(port.open) == 1)
        if not seconds:
            return connection.close()
        connection.rest(now + seconds)
        idle.append(connection)

    def release(self, run: Hashable, client: str | None = None) -> None:
        """Close the connections of one client, or of all the clients of a run."""
        owners = [(run, client)] if client is not None else [owner for owner in self._owned if owner[0] == run]
        for owner in owners:
            for idle in self._owned.pop(owner, {}).values():
                for connection in idle:
                    connection.close()

    def bypass(self, server: Server, owner: Owner) -> None:
        """A request goes past this owner's idle connections, or is late for them. A guess may name no client."""
        run, client = owner
        for one in [owner] if owner in self._owned else [one for one in self._owned if one[0] == run and not client]:
            for connection in self._owned[one].get(server, ()):
                connection.is_bypassed = True

    def make_way(self, server: Server, owner: Owner) -> bool:
        """Close the idle connections that may keep a server from answering another node.

        If one of this owner's has signed in, close none and return False.
        """
        port = self._ports.get(server[:2]) or Port()
        if any(connection.has_signed_in for connection in self._owned.get(owner, {}).get(server, ())):
            return False
        self.bypass(server, owner)
        for connection in () if port.serves_many else list(port.open):
            if connection.is_idle:
                connection.close()
        return True

    def close_shared(self) -> None:
        while self._shared:
            for connection in self._shared.popitem()[1]:
                connection.close()

    def _expire(self) -> None:
        loop = asyncio.get_running_loop()
        now = loop.time()
        for name, port in list(self._ports.items()):
            port.expire(now)
            if not port.open and now > port.used_at + 10 * IDLE_SECONDS:
                del self._ports[name]
        for server, idle in list(self._shared.items()):
            idle[:] = filter(Connection.is_open, idle)
            if not idle:
                del self._shared[server]
        self._sweep = loop.call_later(_SWEEP_SECONDS, self._expire) if self._ports else None


class Port:
    """All connections to one host and port.

    Small servers take one connection at a time, so one that we hold idle keeps every other from being answered. Until
    a server has answered on one connection while an earlier one was open, idle ones are closed sooner.
    """

    def __init__(self) -> None:
        self.open: dict[Connection, None] = {}  # Oldest first.
        self.serves_many = False
        self.used_at = 0.0

    def expire(self, now: float) -> None:
        is_blocked = not self.serves_many and any(one.early_since + _BLOCKING_SECONDS < now for one in self.open)
        for connection in [one for one in self.open if one.is_idle]:
            if now >= connection.idle_until or (is_blocked and not connection.has_signed_in):
                connection.close()


class Connection(asyncio.Protocol):
    def __init__(self, port: Port) -> None:
        self.port = port
        self.owner: Owner | None = None
        self.is_idle = self.has_signed_in = self.is_bypassed = False
        self.idle_since = self.idle_until = 0.0
        self.early_since = float("inf")  # When a guess was sent on it, if nothing has been heard on it yet.
        self._response: Response | None = None
        self._closing: asyncio.TimerHandle | None = None
        self._unsent = memoryview(b"")
        self._is_full = False

    def start(self, response: Response, message: bytes) -> None:
        self._response, self._unsent = response, memoryview(message)
        response.transport = self._transport
        if self.is_open():
            self.resume_writing()
        else:
            response.end(Failure("disconnected", "the server closed the connection before the request was sent"))

    def rest(self, until: float) -> None:
        self.is_idle, self.idle_until, self._response = True, until, None
        self.idle_since = asyncio.get_running_loop().time()

    def is_open(self) -> bool:
        return not self._transport.is_closing()

    def has_sent_all(self) -> bool:
        return not self._unsent

    def close(self) -> None:
        self.port.open.pop(self, None)
        if self._response:
            self._response.end(None)
        self._transport.abort()

    def await_close(self) -> None:
        """Whoever closes first loses the port for a minute. A gateway that did so for each call would run out."""
        self.port.open.pop(self, None)
        self._response = None
        if self.is_open():
            self._closing = asyncio.get_running_loop().call_later(_CLOSE_SECONDS, self.close)

    # The event loop calls these.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.port.open[self] = None

    def pause_writing(self) -> None:
        self._is_full = True

    def resume_writing(self) -> None:
        """A large request goes in slices, so that the wait for the answer begins only when it has gone."""
        self._is_full = False
        while self._unsent and not self._is_full and self.is_open():
            piece, self._unsent = self._unsent[:_SLICE], self._unsent[_SLICE:]
            self._transport.write(piece)
        if self._response:
            self._response.wrote(has_more=bool(self._unsent) or self._is_full)

    def data_received(self, data: bytes) -> None:
        if not self.port.serves_many:
            self.early_since = float("inf")
            self.port.serves_many = self in self.port.open and next(iter(self.port.open)) is not self
        if self._response:
            self._response.receive(data)
        else:
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self.port.open.pop(self, None)
        if self._closing:
            self._closing.cancel()
        if self._response:
            self._response.disconnected(exc)
