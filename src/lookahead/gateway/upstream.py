"""Sends a script's request to its server, exactly as given, and turns the response into parts.

There is no redirect, decompression, cookie jar or added header here: the script's own library does all that.
"""

from __future__ import annotations

import asyncio
import os
import socket
import ssl
from collections.abc import AsyncGenerator, Awaitable, Callable
from functools import lru_cache
from typing import Any, NamedTuple, cast
from urllib.parse import urlsplit

import httptools

from lookahead.core.messages import MAX_RESULT, Failure, Head, Part, Request, Trust
from lookahead.transport import framing

_IDLE_SECONDS = 30.0  # Under the time after which routers forget a connection without a word.
_STALE_SECONDS = 1.0  # A reused connection that ends this soon, unanswered, was closed before the request came.
_LARGEST_HEAD = 1 << 20
# A stream's data waits for more to join it, for a share of the call's age: few parts, and little delay to notice.
_BATCH_SHARE, _SHORTEST_BATCH, _LONGEST_BATCH = 0.04, 0.01, 0.5


class _Server(NamedTuple):
    host: str
    port: int
    trust: Trust | None


class Upstream:
    """A pool of connections. Use it from one event loop."""

    def __init__(self) -> None:
        self.ready: Callable[[], Awaitable[None]] | None = None  # Awaited between connecting and sending.
        self._idle: dict[_Server, dict[_Connection, None]] = {}  # Oldest first.
        self._sweep: asyncio.TimerHandle | None = None

    async def send(self, key: str, request: Request, *, effect: bool = False) -> AsyncGenerator[Part, None]:
        """Every error ends the parts with a failure. Leaving early, or being cancelled, closes the connection.

        A side effect gets a new connection, since a server can close an idle one just as a request is sent on it,
        and nobody could then tell whether it was carried out.
        """
        try:
            server, message = _prepare(request)
        except ValueError as error:
            yield Part(key, 0, b"", True, None, Failure("connect", f"the request cannot be sent: {error}"))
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
                    yield Part(key, 0, b"", True, None, _connect_failure(error))
                    return
            try:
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
            else:
                connection.close()
            if not (reused and response.found_closed):
                yield part
                return
            connection = None

    def close(self) -> None:
        """Close the idle connections."""
        if self._sweep:
            self._sweep.cancel()
        self._expire(float("inf"))

    def _take(self, server: _Server) -> _Connection | None:
        idle = self._idle.get(server)
        while idle:
            connection, _ = idle.popitem()
            if connection.is_open():
                return connection
        return None

    def _keep(self, server: _Server, connection: _Connection) -> None:
        loop = asyncio.get_running_loop()
        connection.rest(loop.time())
        self._idle.setdefault(server, {})[connection] = None
        self._sweep = self._sweep or loop.call_later(_IDLE_SECONDS / 2, self._expire_old, loop)

    def _expire_old(self, loop: asyncio.AbstractEventLoop) -> None:
        self._expire(loop.time() - _IDLE_SECONDS)
        self._sweep = loop.call_later(_IDLE_SECONDS / 2, self._expire_old, loop) if self._idle else None

    def _expire(self, before: float) -> None:
        for server, idle in list(self._idle.items()):
            for connection in [old for old in idle if old.idle_since < before or not old.is_open()]:
                connection.close()
                del idle[connection]
            if not idle:
                del self._idle[server]


@lru_cache(maxsize=1024)
def _address(origin: str) -> tuple[str, int]:
    url = urlsplit(origin)
    if url.scheme not in ("http", "https") or not url.hostname:
        raise ValueError("its URL must start with http:// or https:// and a host")
    return url.hostname, url.port or (443 if url.scheme == "https" else 80)


def _prepare(request: Request) -> tuple[_Server, bytes]:
    scheme, _, rest = request.url.partition("://")
    authority, _, path = rest.partition("/")
    host, port = _address(f"{scheme}://{authority}")
    headers = request.headers
    if not framing.header(headers, "host"):
        headers = (("Host", authority), *headers)
    if request.body and not framing.header(headers, "content-length"):
        headers = (*headers, ("Content-Length", str(len(request.body))))
    first_line = f"{request.method} /{path} HTTP/1.1"
    head = framing.head_bytes(first_line, headers)
    # Connections are shared by runs, so a message must not be able to pass for two.
    if not head.count(b"\n") == head.count(b"\r") == len(headers) + 2 or first_line.count(" ") != 2:
        raise ValueError("it has a line break in a header, or white space in its URL")
    if len(request.body) != int(framing.header(headers, "content-length") or 0) or framing.is_chunked(headers):
        raise ValueError("its body does not match its Content-Length")
    return _Server(host, port, (request.trust or Trust()) if scheme == "https" else None), head + request.body


async def _connect(server: _Server) -> _Connection:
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


def _connect_failure(error: Exception) -> Failure:
    if isinstance(error, TimeoutError):
        return Failure("connect_timeout", "timed out")
    if isinstance(error, ssl.SSLError):
        return Failure("tls", str(error), error.errno or 0)
    return _os_failure("connect", error)


def _os_failure(kind: str, error: Exception) -> Failure:
    """In the words of a blocking socket, which are not asyncio's."""
    code = 0 if isinstance(error, ssl.SSLError) else getattr(error, "errno", None) or 0
    return Failure(kind, f"[Errno {code}] {os.strerror(code)}" if code > 0 else str(error) or repr(error), code)


class _Connection(asyncio.Protocol):
    idle_since = 0.0
    _response: _Response | None = None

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

    def data_received(self, data: bytes) -> None:
        if self._response:
            self._response.feed(data)
        else:
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        if self._response:
            self._response.lost(exc)


class _Response:
    """One response: parses what arrives, and holds it until a part is due."""

    def __init__(self, key: str, request: Request, transport: asyncio.Transport) -> None:
        self.reusable = self.found_closed = False
        self._key, self._method, self._timeout, self._transport = key, request.method, request.read_timeout, transport
        self._loop = asyncio.get_running_loop()
        self._began = self._heard = self._loop.time()
        self._parser: Any = httptools.HttpResponseParser(self)
        # What Python's own clients put up with.
        self._parser.set_dangerous_leniencies(lenient_optional_cr_before_lf=True, lenient_chunked_length=True)
        self._reason = b""
        self._headers: list[tuple[bytes, bytes]] = []
        self._head: Head | None = None
        self._length: int | None = None
        self._pieces: list[bytes] = []
        self._cuts: list[int] = []
        self._number = self._fed = self._size = self._held = 0
        self._ended = self._due = self._paused = False
        self._failure: Failure | None = None
        self._waiter: asyncio.Future[None] | None = None
        self._batch: asyncio.TimerHandle | None = None
        self._watch = None if self._timeout is None else self._loop.call_later(self._timeout, self._check_silence)

    async def next_part(self) -> Part:
        if not (self._due or self._ended):
            self._waiter = self._loop.create_future()
            await self._waiter
        if self._batch:
            self._batch.cancel()
        head = None if self._number else self._head
        part = Part(self._key, self._number, b"".join(self._pieces), self._ended, head, self._failure, (*self._cuts,))
        self._number += 1
        self._pieces, self._cuts, self._held, self._due, self._batch = [], [], 0, False, None
        if self._paused:
            self._paused, self._heard = False, self._loop.time()
            self._transport.resume_reading()
        return part

    def feed(self, data: bytes) -> None:
        if self._ended:
            self.reusable = False
            return
        self._heard = self._loop.time()
        self._fed += len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self.reusable = False
            self.end(Failure("disconnected", f"the server's response is not valid HTTP: {error}"))
        if self._ended:
            return
        if self._head is None:
            if self._fed > _LARGEST_HEAD:
                self.end(Failure("disconnected", "the server's response has over 1 MiB of headers"))
        elif self._held >= framing.PART_SIZE:
            self._paused = True
            self._transport.pause_reading()
            self._flush()
        elif self._batch is None:
            wait = min(max((self._heard - self._began) * _BATCH_SHARE, _SHORTEST_BATCH), _LONGEST_BATCH)
            self._batch = self._loop.call_later(wait, self._flush)

    def lost(self, error: Exception | None) -> None:
        self.reusable = False
        if self._ended:
            return
        self.found_closed = not self._fed and self._loop.time() - self._began < _STALE_SECONDS
        if error:
            self.end(_os_failure("disconnected", error))
        elif self._head is None:
            self.end(Failure("disconnected", "Server disconnected without sending a response."))
        elif self._length is not None:
            self._cut_short(f"received {self._size} bytes, expected {self._length}")
        elif framing.is_chunked(self._head.headers):
            self._cut_short("incomplete chunked read")
        else:
            self.end(None)

    def end(self, failure: Failure | None) -> None:
        if not self._ended:
            self._ended, self._failure, self._parser = True, failure, None
            if self._watch:
                self._watch.cancel()
            self._flush()

    def _cut_short(self, how: str) -> None:
        self.end(Failure("disconnected", f"peer closed connection without sending complete message body ({how})"))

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
            self.end(Failure("read_timeout", "timed out"))

    def _refuse(self) -> None:
        self._head, self._pieces, self._cuts = None, [], []
        self.end(framing.TOO_LARGE)

    # The parser calls these.

    def on_message_begin(self) -> None:
        self.reusable = False  # If this is a second response to one request.
        self._reason, self._headers = b"", []

    def on_status(self, reason: bytes) -> None:
        self._reason += reason

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers.append((name, value.rstrip(b" \t")))

    def on_headers_complete(self) -> None:
        if self._ended or (status := self._parser.get_status_code()) < 200:
            return
        version = f"HTTP/{self._parser.get_http_version()}"
        self._head = Head(status, self._reason.decode("latin-1"), framing.decoded(self._headers), version)
        self._length = framing.body_length(self._method, self._head)
        if self._length == 0:  # The parser does not know that the answer to HEAD has no body.
            self.on_message_complete()
        elif (self._length or 0) > MAX_RESULT:
            self._refuse()

    def on_body(self, data: bytes) -> None:
        if self._ended:
            self.reusable = False
            return
        self._pieces.append(data)
        self._held += len(data)
        self._size += len(data)
        if self._size > MAX_RESULT:
            self._refuse()

    def on_chunk_complete(self) -> None:
        if self._held and not self._ended:
            self._cuts.append(self._held)

    def on_message_complete(self) -> None:
        if self._head and not self._ended:
            self.reusable = self._parser.should_keep_alive()
            self.end(None)
