"""A node's idle connections, and which request may use each one next.

A connection fixes the address and the backend that were chosen when it was opened, and may die unseen while it is
idle. So a request must not get one that the script's own client could not have had:

- The connection of a needed request is its *client's*. That client has it again for as long as it would have kept it.
- Any other request may only *borrow* it, or a guess's: if it was opened after a time that the borrower names (see
  `freshness`), and has been idle for only a moment.
- One that has carried a side effect or a sign-in is *bound* to its client, and is never lent.

If requests that Python would have sent on a client's connection go by another way, it stands idle because of us. A
server or router may drop it then. So such a *bypassed* one is not used after a pause.
"""

from __future__ import annotations

import asyncio
import bisect
from collections.abc import Hashable, Iterator
from math import inf
from operator import attrgetter

from lookahead.transport.http1 import IDLE_SECONDS, Server
from lookahead.upstream.connections import BLOCKING_SECONDS, Connection, Owner, Port

SAFE_IDLE_SECONDS = 1.0  # A server that drops a connection sooner would have done so under Python too.
_SWEEP_SECONDS = 0.5
_MOST_OWNED = 100  # Idle, for one client and server.
_OPENED_AT = attrgetter("opened_at")


class Pool:
    """Use it from one event loop."""

    def __init__(self) -> None:
        self._to_lend: dict[Server, list[Connection]] = {}  # In the order of their opening.
        self._owned: dict[Hashable, dict[str, dict[Server, list[Connection]]]] = {}  # By run, client and server.
        self._ports: dict[tuple[str, int], Port] = {}
        self._sweep: asyncio.TimerHandle | None = None

    def port(self, server: Server) -> Port:
        """Return the port to connect to, once no idle connection of a read can keep it from answering."""
        self._sweep = self._sweep or asyncio.get_running_loop().call_later(_SWEEP_SECONDS, self._expire)
        port = self._ports.get(server[:2]) or self._ports.setdefault(server[:2], Port())
        for connection in () if port.serves_many else list(port.open):
            if connection.is_idle and not connection.is_bound:
                connection.close()
        port.used_at = asyncio.get_running_loop().time()
        return port

    def take_own(self, server: Server, owner: Owner, must_be_bound: bool) -> Connection | None:
        """Return one of this client's connections, a bound one if it has any."""
        now, idle = asyncio.get_running_loop().time(), self._idle_of(owner, server)
        for connection in sorted(reversed(idle), key=lambda one: not one.is_bound):
            if must_be_bound and not connection.is_bound:
                break
            self._remove(server, connection)
            is_doubted = connection.is_bypassed and not connection.has_signed_in
            is_stale = now >= connection.idle_until or (is_doubted and now >= connection.idle_since + SAFE_IDLE_SECONDS)
            if connection.is_open() and not is_stale:
                connection.is_bypassed = False
                return connection
            connection.close()
        return None

    def borrow(self, server: Server, run: Hashable, opened_after: float, keep_alive: float | None) -> Connection | None:
        """Return the oldest connection that will do, so that newer ones are left for those who need them."""
        now, idle = asyncio.get_running_loop().time(), self._to_lend.get(server, [])
        trusted = SAFE_IDLE_SECONDS if keep_alive is None else min(keep_alive, SAFE_IDLE_SECONDS)
        for at in range(bisect.bisect_left(idle, opened_after, key=_OPENED_AT), len(idle)):
            if (connection := idle[at]).is_open() and now < min(connection.idle_until, connection.idle_since + trusted):
                self._remove(server, connection)
                if connection.owner and connection.owner[0] != run:
                    connection.owner = None
                return connection
        return None

    def keep(self, server: Server, connection: Connection, keep_alive: float | None) -> None:
        """Take back a connection whose exchange has ended. `keep_alive` is that of the request's client."""
        port, seconds = connection.port, inf if keep_alive is None else keep_alive
        if not connection.is_bound:
            seconds = min(seconds, IDLE_SECONDS if connection.owner else SAFE_IDLE_SECONDS)
            if not port.serves_many:
                seconds = min(seconds, BLOCKING_SECONDS * (len(port.open) == 1))
        if not seconds:
            return connection.close()
        connection.rest(asyncio.get_running_loop().time() + seconds)
        if not connection.is_bound:
            bisect.insort(self._to_lend.setdefault(server, []), connection, key=_OPENED_AT)
        if connection.owner:
            run, client = connection.owner
            idle = self._owned.setdefault(run, {}).setdefault(client, {}).setdefault(server, [])
            idle[:] = *filter(Connection.is_open, idle), connection
            if len(idle) > _MOST_OWNED:
                idle.pop(0).close()

    def release(self, run: Hashable, client: str | None = None) -> None:
        """Close the connections of one client, or of all the clients of a run."""
        for connection in self._all_of(run, client):
            connection.close()
        if client is None:
            self._owned.pop(run, None)
        else:
            self._owned.get(run, {}).pop(client, None)

    def bypass(self, server: Server, owner: Owner) -> None:
        """Note that a request goes past this owner's idle connections, or is late for them.

        A guess may name a client that only the shadow has, and then stands for all of its run's.
        """
        clients = self._owned.get(owner[0], {})
        for servers in [clients[owner[1]]] if owner[1] in clients else clients.values():
            for connection in servers.get(server, ()):
                connection.is_bypassed = True

    def make_way(self, server: Server, owner: Owner) -> bool:
        """Close the idle connections that may keep a server from answering another node.

        If one of this owner's has signed in, close none and return False.
        """
        port = self._ports.get(server[:2]) or Port()
        if any(connection.has_signed_in for connection in self._idle_of(owner, server)):
            return False
        self.bypass(server, owner)
        for connection in () if port.serves_many else list(port.open):
            if connection.is_idle:
                connection.close()
        return True

    def close_unbound(self) -> None:
        for port in self._ports.values():
            for connection in [one for one in port.open if one.is_idle and not one.is_bound]:
                connection.close()

    def _idle_of(self, owner: Owner, server: Server) -> list[Connection]:
        return self._owned.get(owner[0], {}).get(owner[1], {}).get(server, [])

    def _all_of(self, run: Hashable, client: str | None) -> Iterator[Connection]:
        clients = self._owned.get(run, {})
        for servers in clients.values() if client is None else [clients.get(client, {})]:
            for idle in servers.values():
                yield from idle

    def _remove(self, server: Server, connection: Connection) -> None:
        connection.is_idle = False
        for idle in self._to_lend.get(server, []), self._idle_of(connection.owner or (None, ""), server):
            if connection in idle:
                idle.remove(connection)

    def _expire(self) -> None:
        loop = asyncio.get_running_loop()
        now = loop.time()
        for name, port in list(self._ports.items()):
            port.expire(now)
            if not port.open and now > port.used_at + 10 * IDLE_SECONDS:
                del self._ports[name]
        for server, idle in list(self._to_lend.items()):
            idle[:] = [one for one in idle if one.is_open() and now < one.idle_since + SAFE_IDLE_SECONDS]
            if not idle:
                del self._to_lend[server]
        self._sweep = loop.call_later(_SWEEP_SECONDS, self._expire) if self._ports else None
