"""The hook in aiohttp's client: each request gets a connection whose other end is the runtime."""

from __future__ import annotations

import asyncio
import functools
import os
import socket
import sys
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import UNSENT, Failure, Headers, Request
from lookahead.transport import aiohttp_chunks, aiohttp_total, bridge, clients, failures, framing, http1, places, stack
from lookahead.transport.answer import UNREAD, Failed, Upload, own_transport
from lookahead.transport.tap import Tap
from lookahead.transport.trust import trust_of

_CONNECTING = ("_create_direct_connection", "_wrap_create_connection", "_resolve_host", "_get_ssl_context")
_ABOUT_THE_SERVER = ("peername", "sockname", "peercert", "cipher", "ssl_object")
_AFTER_TOTAL = 2.0  # aiohttp's own timer ends a request, up to a second late. This only bounds one that is sent early.
_READER_TURNS = 50  # Of the event loop, for the script to read what came before an error.


def hook(aiohttp: Any) -> None:
    for connector in aiohttp.TCPConnector, aiohttp.UnixConnector:
        _hook_connector(aiohttp, connector)
    close = aiohttp.BaseConnector._close

    @functools.wraps(close)
    def _close(self: Any, *args: Any, **kwargs: Any) -> Any:
        client = clients.client_of(self)
        client.close()
        _close_idle(client)
        return close(self, *args, **kwargs)

    aiohttp.BaseConnector._close = _close
    aiohttp_chunks.hook(aiohttp)
    aiohttp_total.hook(aiohttp)
    stack.watch("aiohttp", aiohttp.TCPConnector, names=_CONNECTING)
    stack.watch("aiohttp", aiohttp.ThreadedResolver, aiohttp.AsyncResolver, names=["resolve"])
    stack.watch("aiohttp", aiohttp.connector.aiohappyeyeballs, names=["start_connection"])


def _hook_connector(aiohttp: Any, kind: Any) -> None:
    original = kind._create_connection

    @functools.wraps(original)
    async def _create_connection(self: Any, req: Any, traces: Any, timeout: Any) -> Any:
        if watch := aiohttp_total.watch_of(req):
            watch.connect()
        try:
            if marks.runtime is None or "Upgrade" in req.headers or req.method == "CONNECT":
                return await original(self, req, traces, timeout)
        except BaseException as error:
            failures.hide_our_frames(error)
            raise
        if req.proxy and not req.is_ssl():
            _sign_in_to_proxy(aiohttp, req)
        protocol = self._factory()
        setattr(protocol, aiohttp_chunks.MARK, True)
        connect = functools.partial(original, self, req, traces, timeout)
        protocol.connection_made(wire := _Wire(aiohttp, self, req, timeout, protocol, connect))
        protocol.force_close()  # It serves one request.
        try:
            if _is_streamed(aiohttp, req):
                await wire.open()
        except BaseException as error:
            protocol.close()
            failures.hide_our_frames(error)
            raise
        return protocol

    kind._create_connection = _create_connection


def _sign_in_to_proxy(aiohttp: Any, req: Any) -> None:
    """aiohttp adds this header as it connects, which here comes after the head is written."""
    probe = aiohttp.ClientRequest("GET", req.proxy, headers=req.proxy_headers, auth=req.proxy_auth, loop=req.loop)
    if login := probe.headers.get("Authorization"):
        req.headers["Proxy-Authorization"] = login


def _is_streamed(aiohttp: Any, req: Any) -> bool:
    """Whether its body must not be read before it is known that there is a server to send it to."""
    length = req.headers.get("Content-Length", "0")
    is_large = not length.isdecimal() or int(length) > framing.MAX_UPLOAD
    return bool(req.chunked) or is_large or isinstance(req.body, aiohttp.payload.AsyncIterablePayload)


def _about_server(req: Any, context: Any) -> dict[str, Any]:
    with own_transport(), socket.create_connection((req.url.raw_host, req.port)) as plain:
        about = {"peername": plain.getpeername(), "sockname": plain.getsockname()}
        if context:
            with context.wrap_socket(plain, server_hostname=req.url.raw_host) as tls:
                about |= {"peercert": tls.getpeercert(), "cipher": tls.cipher(), "ssl_object": tls._sslobj}
    return about


def _close_idle(client: clients.Client) -> None:
    while client.idle:
        for tap in client.idle.popitem()[1]:
            tap.transport.abort()


class _Wire(asyncio.Transport):
    def __init__(self, aiohttp: Any, connector: Any, req: Any, timeout: Any, protocol: Any, connect: Any) -> None:
        super().__init__()
        self._aiohttp, self._connector, self._req, self._timeout = aiohttp, connector, req, timeout
        self._protocol, self._connect = protocol, connect
        self._client = clients.client_of(connector)
        self._written = bytearray()
        self._tap: Tap | None = None  # The real connection, if the script sends the request itself.
        self._upload: Upload | None = None
        self._length: int | None = None
        self._reader: bridge.AsyncAnswer | None = None
        self._task: asyncio.Task[None] | None = None
        self._opened: asyncio.Future[Exception | None] | None = None
        self._head: tuple[str, Headers] | None = None
        self._head_size = 0
        self._about: dict[str, Any] = {}
        self._closing = self._is_answered = False
        self._reading, self._wrote = asyncio.Event(), asyncio.Event()
        self._reading.set()
        self._place = places.Place(connector)
        if watch := aiohttp_total.watch_of(req):
            watch.own.append(self._place)

    async def open(self) -> None:
        """Begin the exchange of a streamed upload. Returns once there is a connection, or a saved response."""
        req, self._upload, self._opened = self._req, Upload(), asyncio.get_running_loop().create_future()
        headers = tuple((str(name), value) for name, value in req.headers.items())
        self._length = None if req.chunked else framing.declared_length(headers)
        self._chunks = http1.Response("", "GET")  # It finds where a chunked body ends.
        self._chunks.feed(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
        self._begin(Request(req.method, f"{req.url.origin()}{req.url.raw_path_qs}", headers, b""), False)
        if error := await self._opened:
            raise error

    def write(self, data: Any) -> None:
        self._protocol._read_timeout = None  # The exchange times out instead, so the record holds that it did.
        self._protocol._drop_timeout()
        if self._tap:
            self._tap.write(data)
        if self._head is None:
            self._written += data
            if (end := self._written.find(b"\r\n\r\n")) < 0:
                return
            self._head, data = framing.parse_head(bytes(self._written[:end])), self._written[end + 4 :]
            del self._written[end + 4 :]
            self._head_size = end + 4
            if framing.header(self._head[1], "expect"):
                asyncio.get_running_loop().call_soon(self._protocol.data_received, b"HTTP/1.1 100 Continue\r\n\r\n")
        if self._upload:
            return self._note(data)
        self._written += data
        first, headers = self._head
        is_whole = len(self._written) >= self._head_size + (framing.declared_length(headers) or 0)
        if is_whole and not (self._task or self._closing):
            url, method, body = self._req.url, self._req.method, bytes(self._written[self._head_size :])
            plain = first == f"{method} {url.raw_path_qs} HTTP/1.1"
            request = Request(method, f"{url.origin()}{url.raw_path_qs}", headers, body)
            self._begin(request, plain and framing.is_plain_request(method, url.raw_path_qs, headers, body))

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        """If the script asks about a server that someone else has talked to, this connects to find out."""
        if self._tap:
            return self._tap.transport.get_extra_info(name, default)
        if name == "sslcontext" and self._is_answered:
            return self._connector._get_ssl_context(self._req)
        if name not in _ABOUT_THE_SERVER or not self._is_answered:
            return default
        self._about = self._about or _about_server(self._req, self._connector._get_ssl_context(self._req))
        return self._about.get(name, default)

    def get_write_buffer_size(self) -> int:
        if self._tap:
            return 0 if self._tap.transport.is_closing() else int(self._tap.transport.get_write_buffer_size())
        return 0 if self._is_answered or self._upload else len(self._written)

    def is_closing(self) -> bool:
        return self._closing

    def close(self, error: Exception | None = None) -> None:
        if not self._closing:
            self._closing = True
            self._place.leave()
            if self._reader:  # A read of the script's that is cancelled or times out closes the connection.
                self._reader.is_read_ahead = not isinstance(sys.exception(), asyncio.CancelledError | TimeoutError)
            if self._task:
                self._task.cancel()
            self._protocol._loop.call_soon(self._protocol.connection_lost, error)

    def abort(self) -> None:
        self.close()

    def pause_reading(self) -> None:
        self._reading.clear()

    def resume_reading(self) -> None:
        self._reading.set()

    def _begin(self, request: Request, is_plain: bool) -> None:
        request = self._as_set_up(request, is_plain)
        if self._client.changes_sender(request.portable):
            _close_idle(self._client)
        self._task = asyncio.create_task(self._answer(request))

    def _note(self, data: Any) -> None:
        assert self._upload
        is_chunked = self._length is None
        if is_chunked:
            self._chunks.feed(bytes(data))
            self._upload.add_chunked(data, self._chunks.take().data)
        else:
            self._upload.add(data)
        self._upload.has_ended = self._chunks.ended if is_chunked else self._upload.size == self._length
        self._wrote.set()

    def _as_set_up(self, request: Request, plain: bool) -> Request:
        req, connector, resolver = self._req, self._connector, getattr(self._connector, "_resolver", None)
        portable = (
            plain
            and stack.only_adds_finalizer(type(connector), self._aiohttp.TCPConnector)
            and type(resolver).__module__ == "aiohttp.resolver"
            and (connector._resolver_owner or type(resolver) is self._aiohttp.ThreadedResolver)
            and vars(connector).keys().isdisjoint(_CONNECTING)
            and not (req.proxy or req.server_hostname or connector._local_addr_infos or connector._get_fingerprint(req))
            and not (connector._family or getattr(connector, "_socket_factory", None))
            and stack.is_untouched("aiohttp", "asyncio")
        )
        trust = trust_of(connector._get_ssl_context(req)) if portable and req.is_ssl() else None
        return request._replace(
            connect_timeout=min(filter(None, (self._timeout.sock_connect, self._timeout.connect)), default=None),
            read_timeout=self._timeout.sock_read
            or (self._timeout.total and self._timeout.total + _AFTER_TOTAL)
            or None,
            portable=portable and (trust is not None or not req.is_ssl()),
            trust=trust,
            client=self._client.name,
            keep_alive=0.0 if connector._force_close else connector._keepalive_timeout,
            stagger=getattr(connector, "_happy_eyeballs_delay", None),
        )

    async def _answer(self, request: Request) -> None:
        answer, protocol = bridge.AsyncAnswer(request, self._send, self._upload), self._protocol
        self._reader = answer
        self._place.line = None if stack.in_shadow() else answer.line
        try:
            if self._upload and not (stack.in_shadow() or await answer.is_direct()):
                await self._read_upload(self._upload)
            writer = framing.Writer(request.method, await answer.head())
            self._is_answered = True
            data: bytes | None
            data, ready = writer.head, getattr(answer, "ready", [])
            while data is not None:  # What came together is parsed together, since the error may depend on that.
                data += b"".join(map(writer.piece, ready))
                ready.clear()
                await self._reading.wait()
                protocol.data_received(data)
                data = writer.piece(piece) if (piece := await answer.read()) else None
            protocol.data_received(writer.end())
            await self._reading.wait()
        except Failed as failed:
            await self._fail(failed)
        except Exception as error:
            self._report(error)
        finally:
            answer.close()
            self._reader = None
        self._task = None
        self.close()

    async def _read_upload(self, upload: Upload) -> None:
        """In a replay, the script's iterator has to end up where it did."""
        if upload.recorded and upload.recorded[1] == UNREAD:
            return
        self._report(None)
        while not (self._head and (upload.has_ended or upload.stops_here)):
            self._wrote.clear()
            await self._wrote.wait()
        if not upload.stops_here:
            upload.check()

    def _report(self, error: Exception | None) -> None:
        """Tell whoever waits that there is a connection, or that there will be none."""
        if self._opened and not self._opened.done():
            self._opened.set_result(error)
        elif error:
            self._protocol.set_exception(error)

    async def _fail(self, failed: Failed) -> None:
        failure, protocol = failed.failure, self._protocol
        if failure.kind in UNSENT:
            is_bare = failure.kind == "connect_timeout"  # The library words it only while it waits for a connection.
            error = self._connect_error(failure) if is_bare or not failed.original else failed.original
            failures.hide_our_frames(error)
            return self._report(error)
        if failure.kind == "read_timeout" and self._timeout.total and not self._timeout.sock_read:
            await asyncio.Future()  # Until aiohttp's own timer ends the request.
        if failure.kind == "read_timeout":  # An error would keep the script from what has come already.
            for _ in range(_READER_TURNS):
                await asyncio.sleep(0)
            protocol._on_read_timeout()
        self._task = None
        self.close(None if failure.kind == "read_timeout" else failures.socket_error(failure))

    def _connect_error(self, failure: Failure) -> Any:
        aiohttp, cause = self._aiohttp, failures.socket_error(failure)
        detail, proxy = dict(failure.detail), self._req.proxy
        if refusal := detail.get("refusal"):
            return self._refusal(*refusal)
        if not failures.is_the_sockets(failure):
            return failures.rebuilt(failure)
        if failure.kind == "connect_timeout":
            return aiohttp.ConnectionTimeoutError(f"Connection timeout to host {self._req.url}")
        if failure.raised and type(failures.rebuilt(failure)) is aiohttp.ClientOSError:  # Its proxy was reached.
            return aiohttp.ClientOSError(failure.errno, detail.get("words"))
        if failure.errno < 0:
            kind = aiohttp.ClientConnectorDNSError
        elif type(cause).__name__ == "SSLEOFError":  # Where a blocking socket has that, asyncio has this.
            kind, cause = aiohttp.ClientConnectorError, ConnectionResetError()
        elif type(cause).__name__ == "SSLCertVerificationError":
            kind = aiohttp.ClientConnectorCertificateError
        elif failure.kind == "tls":
            kind = aiohttp.ClientConnectorSSLError
        else:
            kind, address = aiohttp.ClientConnectorError, dict(failure.detail).get("address")
            words = f"Connect call failed {address}" if address else os.strerror(failure.errno)
            cause = OSError(failure.errno, dict(failure.detail).get("words") or words)
        key = self._req.connection_key
        if proxy and failure.raised and (server := detail.get("server")):
            kind, key = type(failures.rebuilt(failure)), key._replace(host=server[0], port=server[1])
        error = kind(key, cause)
        error.__cause__ = cause
        return error

    def _refusal(self, status: int, message: str, headers: Headers) -> Any:
        """A proxy's answer to CONNECT."""
        from multidict import CIMultiDict, CIMultiDictProxy

        req = self._req
        asked = self._aiohttp.RequestInfo(req.url, "CONNECT", CIMultiDictProxy(CIMultiDict()), req.proxy)
        got = CIMultiDictProxy(CIMultiDict(headers))
        return self._aiohttp.ClientHttpProxyError(asked, (), status=status, message=message, headers=got)

    def _failure_of(self, error: Any) -> Failure:
        if isinstance(error, self._aiohttp.ClientHttpProxyError):  # Its text may hold the proxy's password.
            refusal = error.status, error.message, tuple((str(name), value) for name, value in error.headers.items())
            return Failure("connect", f"the proxy answered {error.status}", detail=(("refusal", refusal),))
        server = (error.host, error.port) if isinstance(error, self._aiohttp.ClientConnectorError) else None
        return failures.of_library(error, False, words=getattr(error, "strerror", None), server=server)

    async def _send(self) -> bridge.AsyncPieces:
        idle = self._client.idle.setdefault(self._req.connection_key, [])
        while idle and not idle[-1].is_usable():
            idle.pop().transport.abort()
        limit = None if self._upload else self._timeout.connect  # The library's own timer still runs for an upload.
        try:
            async with self._aiohttp.helpers.ceil_timeout(limit, self._timeout.ceil_threshold):
                tap = idle.pop() if idle else Tap(await self._connect())
        except Exception as error:
            raise Failed(self._failure_of(error), error) from None
        response = tap.begin(self._protocol, self._req.method)
        self._tap = tap
        self._report(None)
        try:
            tap.write(bytes(self._written))
            while not response.ended:
                await tap.heard(self._timeout.sock_read, self._upload)
                if response.head and not response.ended:
                    yield response.take()
        finally:
            is_clean = response.reusable and (not self._upload or self._upload.has_ended)
            if is_clean and not self._connector._force_close and not self._connector.closed:
                idle.append(tap.rest(self._connector._keepalive_timeout))
            else:
                tap.transport.abort()
        yield response.take()
