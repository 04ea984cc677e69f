"""Opens connections as the script's library would, and lets needed calls go first.

A burst of guesses would otherwise fill the resolver's threads, and then the CPU with TLS handshakes. So a host is
looked up once for all who may share the answer, and guesses take turns at what is left.
"""

from __future__ import annotations

import asyncio
import errno
import socket
import ssl
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager, nullcontext
from functools import partial
from typing import Any, NamedTuple, TypeVar

from lookahead.core.addresses import CLOSED_TO_TEAMS, is_open_to_teams
from lookahead.core.messages import Failure, Request
from lookahead.transport import failures
from lookahead.transport.http1 import Server
from lookahead.upstream import deadlines

P = TypeVar("P", bound=asyncio.Protocol)
Address = tuple[int, Any]  # A family, and what `connect` takes.
Limit = Callable[[], AbstractAsyncContextManager[None]]  # Applies the script's timeout for connecting.

_CACHE_SECONDS = 2.0  # The resolver does not say for how long an answer holds, so this is under any usual TTL.
_LOOKUPS, _EARLY_LOOKUPS = 64, 16
_HANDSHAKE_GAP = 0.001  # About the CPU that one takes.
_RECHECK_SECONDS = 0.02  # A guess that is waiting its turn may become needed.
_OUT_OF_ROOM = frozenset({errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM})
_ROOM_SECONDS, _ROOM_TRIES = 0.25, 240
_NO_LIMIT = 1e6


class Unreached(Exception):
    def __init__(self, failure: Failure) -> None:
        self.failure = failure


class Lookup(NamedTuple):
    began: float
    found: asyncio.Future[list[Any]]


class Dialer:
    def __init__(self, contact: deadlines.Contact) -> None:
        self._contact = contact
        self._lookups: dict[tuple[str, int], Lookup] = {}
        self._looking = 0
        self._threads: ThreadPoolExecutor | None = None
        self._next_handshake = 0.0

    async def connect(
        self,
        server: Server,
        request: Request,
        protocol: Callable[[float], P],
        earliest: float,
        is_early: Callable[[], bool],
        progressed: Callable[[], None],
    ) -> P:
        """Connect to an address that was looked up no sooner than `earliest`, or raise `Unreached`.

        `protocol` is given the time of that lookup. That this process is short of descriptors is no error of the
        script's, so it waits.
        """
        for _ in range(_ROOM_TRIES):
            try:
                began, addresses = await self._look_up(server, earliest, is_early)
                if server.trust:
                    await self._await_handshake(is_early)
                progressed()
                limit = partial(deadlines.timeout, self._contact, request.connect_timeout)
                connection = await _reach(server, addresses, request.stagger, limit, progressed)
                return await _secure(connection, server, limit, partial(protocol, began))
            except (OSError, ValueError) as error:
                self._lookups.pop(server[:2], None)
                if getattr(error, "errno", None) not in _OUT_OF_ROOM or failures.is_tls(error):
                    raise Unreached(failures.of_socket(error, False, **getattr(error, "detail", {}))) from None
            await asyncio.sleep(_ROOM_SECONDS)
            progressed()
        raise Unreached(Failure("ours", "the gateway has no room for another connection"))

    async def _look_up(
        self, server: Server, earliest: float, is_early: Callable[[], bool]
    ) -> tuple[float, list[Address]]:
        name, began = server[:2], time.monotonic()
        try:
            found = socket.getaddrinfo(*name, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
        except socket.gaierror:
            while not (lookup := self._lookups.get(name)) or lookup.began < earliest:
                if self._looking >= _EARLY_LOOKUPS and is_early():
                    await asyncio.sleep(_RECHECK_SECONDS)
                else:
                    self._begin_lookup(name)
            began, found = lookup.began, await asyncio.shield(lookup.found)
        return began, [(family, address) for family, _, _, _, address in found]

    def _begin_lookup(self, name: tuple[str, int]) -> None:
        loop, began = asyncio.get_running_loop(), time.monotonic()
        self._threads = self._threads or ThreadPoolExecutor(_LOOKUPS, "resolver")  # uvloop's own does two at a time.
        lookup = loop.run_in_executor(self._threads, socket.getaddrinfo, *name, 0, 1)
        self._lookups[name] = entry = Lookup(began, lookup)
        self._looking += 1

        def forget() -> None:
            if self._lookups.get(name) is entry:
                del self._lookups[name]

        def ended(_: object) -> None:
            self._looking -= 1
            loop.call_later(0 if lookup.cancelled() or lookup.exception() else _CACHE_SECONDS, forget)

        lookup.add_done_callback(ended)

    async def _await_handshake(self, is_early: Callable[[], bool]) -> None:
        if not is_early():
            return
        loop = asyncio.get_running_loop()
        turn = max(loop.time(), self._next_handshake)
        self._next_handshake = turn + _HANDSHAKE_GAP
        while (left := turn - loop.time()) > _HANDSHAKE_GAP and is_early():
            await asyncio.sleep(min(left, _RECHECK_SECONDS))


async def _reach(
    server: Server, addresses: list[Address], stagger: float | None, limit: Limit, progressed: Callable[[], None]
) -> socket.socket:
    """A blocking client tries each address for the whole timeout. An asynchronous one has them race within it."""
    if stagger is not None and len(addresses) > 1:
        async with limit():
            return await _race(server, addresses, stagger)
    for address in addresses[:-1]:
        try:
            return await _open(server, address, limit)
        except OSError:
            progressed()
    return await _open(server, addresses[-1], limit)


async def _race(server: Server, addresses: list[Address], stagger: float) -> socket.socket:
    waiting, tries = list(addresses), list[asyncio.Task[socket.socket]]()
    try:
        while not (won := [one for one in tries if one.done() and not one.exception()]):
            if waiting:
                tries.append(asyncio.create_task(_open(server, waiting.pop(0), nullcontext)))
            if not (pending := [one for one in tries if not one.done()]):
                return tries[-1].result()
            await asyncio.wait(pending, timeout=stagger if waiting else None, return_when=asyncio.FIRST_COMPLETED)
        tries.remove(won[0])
        return won[0].result()
    finally:
        for lost in tries:
            if not (lost.cancel() or lost.exception()):
                lost.result().close()


async def _open(server: Server, address: Address, limit: Limit) -> socket.socket:
    connection = socket.socket(address[0], socket.SOCK_STREAM)
    try:
        if server.opened is not None and not is_open_to_teams(address[1][0], server.opened):
            raise PermissionError(errno.EACCES, CLOSED_TO_TEAMS)
        connection.setblocking(False)
        for option in (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1), *server.options:
            connection.setsockopt(*option)
        async with limit():
            await asyncio.get_running_loop().sock_connect(connection, address[1])
    except BaseException as error:
        connection.close()
        vars(error)["detail"] = {"address": address[1]}
        raise
    return connection


async def _secure(connection: socket.socket, server: Server, limit: Limit, protocol: Callable[[], P]) -> P:
    loop = asyncio.get_running_loop()
    if not server.trust:
        return (await loop.create_connection(protocol, sock=connection))[1]
    from lookahead.transport.trust import context_for

    try:
        tls: Any = {"ssl": context_for(server.trust), "server_hostname": server.host.rstrip(".")}
    except (OSError, ValueError) as error:
        connection.close()
        raise Unreached(Failure("ours", f"the gateway cannot use the script's TLS settings ({error})")) from None
    try:
        async with limit():
            return (await loop.create_connection(protocol, sock=connection, ssl_handshake_timeout=_NO_LIMIT, **tls))[1]
    except OSError as error:
        if type(error) is ConnectionResetError and not error.errno:  # That is asyncio's word for an early end.
            raise ssl.SSLEOFError(ssl.SSL_ERROR_EOF, "EOF occurred in violation of protocol") from None
        vars(error)["detail"] = {"phase": "handshake"}
        raise
