"""Sends a script's request to its server, exactly as given, and turns the response into parts."""

from __future__ import annotations

import asyncio
import socket
import ssl
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Any, cast

from lookahead.core.messages import Failure, Part, Request
from lookahead.transport import framing, http1
from lookahead.transport.http1 import IDLE_SECONDS, Server

_CLOSE_SECONDS = 1.0


class Upstream:
    """A pool of connections. Use it from one event loop."""

    def __init__(self) -> None:
        self.ready: Callable[[], Awaitable[None]] | None = None  # Awaited between connecting and sending.
        self._idle: dict[Server, dict[_Connection, None]] = {}  # Oldest first.
        self._sweep: asyncio.TimerHandle | None = None

    async def send(
        self,
        key: str,
        request: Request,
        *,
        effect: bool = False,
        connected: Callable[[], Awaitable[None]] | None = None,
    ) -> AsyncGenerator[Part, None]:
        """Every error ends the parts with a failure. Leaving early, or being cancelled, closes the connection.

        A side effect gets a new connection, since a server can close an idle one just as a request is sent on it,
        and nobody could then tell whether it was carried out. `connected` is awaited before anything is written.
        """
        try:
            server, message = http1.prepare(request)
        except ValueError as error:
            yield http1.unsendable(key, error)
            return
        connection = self._take(server)
        if connection and effect:
            connection.close()  # The new one takes its place, so side effects do not swell the pool.
            connection = None
        while True:
            reused = connection is not None
            if connection is None:
                try:
                    async with asyncio.timeout(request.connect_timeout):
                        connection = await _connect(server)
                except (OSError, ValueError) as error:
                    yield http1.unconnected(key, error)
                    return
            try:
                if connected:
                    await connected()
                if self.ready and not reused:
                    await self.ready()
                response = connection.start(key, request, message)
                while not (part := await response.next_part()).last:
                    yield part
            except BaseException:
                connection.close()
                raise
            if response.reusable:
                self._keep(server, connection)
            elif part.failure:
                connection.close()
            else:
                connection.await_close()
            if not (reused and response.found_closed):
                yield part
                return
            connection = None

    def close(self) -> None:
        """Close the idle connections."""
        if self._sweep:
            self._sweep.cancel()
            self._sweep = None
        self._expire(float("inf"))

    def _take(self, server: Server) -> _Connection | None:
        idle = self._idle.get(server)
        while idle:
            connection, _ = idle.popitem()
            if connection.is_open():
                return connection
        return None

    def _keep(self, server: Server, connection: _Connection) -> None:
        loop = asyncio.get_running_loop()
        connection.rest(loop.time())
        self._idle.setdefault(server, {})[connection] = None
        self._sweep = self._sweep or loop.call_later(IDLE_SECONDS / 2, self._expire_old, loop)

    def _expire_old(self, loop: asyncio.AbstractEventLoop) -> None:
        self._expire(loop.time() - IDLE_SECONDS)
        self._sweep = loop.call_later(IDLE_SECONDS / 2, self._expire_old, loop) if self._idle else None

    def _expire(self, before: float) -> None:
        for server, idle in list(self._idle.items()):
            for connection in [old for old in idle if old.idle_since < before or not old.is_open()]:
                connection.close()
                del idle[connection]
            if not idle:
                del self._idle[server]


async def _connect(server: Server) -> _Connection:
    loop = asyncio.get_running_loop()
    tls: dict[str, Any] = {}
    if server.trust:
        from lookahead.transport.trust import context_for

        tls = {"ssl": context_for(server.trust), "server_hostname": server.host}
    try:
        found = socket.getaddrinfo(server.host, server.port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        found = await loop.getaddrinfo(server.host, server.port, type=socket.SOCK_STREAM)
    *others, last = (str(address[0]) for *_, address in found)
    for host in others:  # One by one, as the script's library would, so that the last error is the same.
        try:
            return (await loop.create_connection(_Connection, host, server.port, **tls))[1]
        except ssl.SSLError:
            raise
        except OSError:
            continue
    return (await loop.create_connection(_Connection, last, server.port, **tls))[1]


class _Connection(asyncio.Protocol):
    idle_since = 0.0
    _response: _Response | None = None
    _closing: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def start(self, key: str, request: Request, message: bytes) -> _Response:
        self._response = response = _Response(key, request, self._transport)
        if self.is_open():
            self._transport.write(message)
        else:
            response.end(Failure("connect", "the server closed the connection before the request was sent"))
        return response

    def rest(self, now: float) -> None:
        self.idle_since, self._response = now, None

    def is_open(self) -> bool:
        return not self._transport.is_closing()

    def close(self) -> None:
        if self._response:
            self._response.end(None)
        self._transport.abort()

    def await_close(self) -> None:
        """Whoever closes first loses the port for a minute. A gateway that did so for each call would run out."""
        self._response = None
        if self.is_open():
            self._closing = asyncio.get_running_loop().call_later(_CLOSE_SECONDS, self.close)

    def data_received(self, data: bytes) -> None:
        if self._response:
            self._response.receive(data)
        else:
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        if self._closing:
            self._closing.cancel()
        if self._response:
            self._response.disconnected(exc)


class _Response(http1.Response):
    """Decides when a part is due, and when the server has been silent for too long."""

    def __init__(self, key: str, request: Request, transport: asyncio.Transport) -> None:
        super().__init__(key, request.method)
        self._timeout, self._transport = request.read_timeout, transport
        self._loop = asyncio.get_running_loop()
        self._began = self._heard = self._loop.time()
        self._due = self._paused = False
        self._waiter: asyncio.Future[None] | None = None
        self._batch: asyncio.TimerHandle | None = None
        self._watch = None if self._timeout is None else self._loop.call_later(self._timeout, self._check_silence)

    async def next_part(self) -> Part:
        if not (self._due or self.ended):
            self._waiter = self._loop.create_future()
            await self._waiter
        if self._batch:
            self._batch.cancel()
        self._due, self._batch = False, None
        if self._paused:
            self._paused, self._heard = False, self._loop.time()
            self._transport.resume_reading()
        return self.take()

    def receive(self, data: bytes) -> None:
        self._heard = self._loop.time()
        self.feed(data)
        if self.ended or self.head is None:
            return
        if self.held >= framing.PART_SIZE:
            self._paused = True
            self._transport.pause_reading()
            self._flush()
        elif self._batch is None:
            self._batch = self._loop.call_later(http1.batch_seconds(self._heard - self._began), self._flush)

    def disconnected(self, error: Exception | None) -> None:
        self.lost(error, self._loop.time() - self._began)

    def end(self, failure: Failure | None) -> None:
        if not self.ended:
            super().end(failure)
            if self._watch:
                self._watch.cancel()
            self._flush()

    def _flush(self) -> None:
        self._due = True
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def _check_silence(self) -> None:
        assert self._timeout is not None
        left = self._timeout if self._paused else self._heard + self._timeout - self._loop.time()
        if left > 0:
            self._watch = self._loop.call_later(left, self._check_silence)
        else:
            self.end(http1.TIMED_OUT)
