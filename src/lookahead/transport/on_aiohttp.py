"""The hook in aiohttp's client: each request gets a connection whose other end is the runtime."""

from __future__ import annotations

import asyncio
import functools
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import UNSENT, Head, Request
from lookahead.transport import framing
from lookahead.transport.answer import Failed
from lookahead.transport.bridge import AsyncAnswer, AsyncPieces
from lookahead.transport.fake_socket import NotConnected, classify, original_of, os_error
from lookahead.transport.trust import trust_of


def hook(aiohttp: Any) -> None:
    for connector in aiohttp.TCPConnector, aiohttp.UnixConnector:
        _hook_connector(aiohttp, connector)


def _hook_connector(aiohttp: Any, kind: Any) -> None:
    original = kind._create_connection

    @functools.wraps(original)
    async def _create_connection(self: Any, req: Any, traces: Any, timeout: Any) -> Any:
        if marks.runtime is None or "Upgrade" in req.headers:
            return await original(self, req, traces, timeout)
        protocol = self._factory()
        connect = functools.partial(original, self, req, traces, timeout)
        protocol.connection_made(_Wire(aiohttp, self, req, timeout, protocol, connect))
        protocol.force_close()  # It serves one request.
        return protocol

    kind._create_connection = _create_connection


class _Wire(asyncio.Transport):
    def __init__(self, aiohttp: Any, connector: Any, req: Any, timeout: Any, protocol: Any, connect: Any) -> None:
        super().__init__()
        self._aiohttp, self._connector, self._req, self._timeout = aiohttp, connector, req, timeout
        self._protocol, self._connect = protocol, connect
        self._written = bytearray()
        self._real: Any = None  # The real connection's transport, once an upload of unknown size flows through it.
        self._task: asyncio.Task[None] | None = None
        self._closing = self._continued = False
        self._reading = asyncio.Event()
        self._reading.set()

    def write(self, data: Any) -> None:
        if self._real:
            self._real.write(data)
            return
        self._protocol._read_timeout = None  # The exchange times out instead, so the record holds that it did.
        self._protocol._drop_timeout()
        self._written += data
        end = self._written.find(b"\r\n\r\n")
        if self._task or end < 0:
            return
        first, headers = framing.parse_head(bytes(self._written[: end + 4]))
        if framing.header(headers, "expect") and not self._continued:
            self._continued = True
            asyncio.get_running_loop().call_soon(self._protocol.data_received, b"HTTP/1.1 100 Continue\r\n\r\n")
        length = framing.declared_length(headers) or 0
        bounded = length <= framing.MAX_UPLOAD and not framing.is_chunked(headers)
        if not bounded or len(self._written) >= end + 4 + length:
            body = bytes(self._written[end + 4 :]) if bounded else b""
            request = Request(self._req.method, f"{self._req.url.origin()}{self._req.url.raw_path_qs}", headers, body)
            self._task = asyncio.create_task(self._answer(self._as_set_up(request, bounded and first.endswith("1.1"))))

    def is_closing(self) -> bool:
        return self._closing

    def close(self) -> None:
        if not self._closing:
            self._closing = True
            if self._task:
                self._task.cancel()
            self._protocol._loop.call_soon(self._protocol.connection_lost, None)

    abort = close

    def pause_reading(self) -> None:
        self._reading.clear()

    def resume_reading(self) -> None:
        self._reading.set()

    def _as_set_up(self, request: Request, plain: bool) -> Request:
        req, connector = self._req, self._connector
        portable = (
            plain
            and type(connector) is self._aiohttp.TCPConnector
            and type(connector._resolver).__module__ == "aiohttp.resolver"
            and not (req.proxy or req.server_hostname or connector._local_addr_infos or connector._get_fingerprint(req))
        )
        trust = trust_of(connector._get_ssl_context(req)) if portable and req.is_ssl() else None
        return request._replace(
            connect_timeout=self._timeout.sock_connect or self._timeout.connect,
            read_timeout=self._timeout.sock_read or self._timeout.total,
            portable=portable and (trust is not None or not req.is_ssl()),
            trust=trust,
        )

    async def _answer(self, request: Request) -> None:
        answer = AsyncAnswer(request, self._send, classify)
        error: Exception | None = None
        try:
            head = await answer.head()
            chunked = framing.is_chunked(head.headers) and framing.body_length(request.method, head) != 0
            self._protocol.data_received(framing.status_bytes(head))
            while piece := await answer.read():
                await self._reading.wait()
                self._protocol.data_received(framing.chunk(piece) if chunked else piece)
            if chunked:
                self._protocol.data_received(framing.chunk(b""))
        except Failed as failed:
            error = self._error(failed)
        except Exception as other:
            error = other
        finally:
            answer.close()
        if error:
            if payload := self._protocol._payload:
                payload.set_exception(error)
            self._protocol.set_exception(error)
        self._task = None
        self.close()

    def _error(self, failed: Failed) -> Any:
        aiohttp, failure, key = self._aiohttp, failed.failure, self._req.connection_key
        cause = os_error(failure)
        if failure.kind == "read_timeout":
            return aiohttp.SocketTimeoutError("Timeout on reading data from socket")
        if failure.kind not in UNSENT:
            return cause and aiohttp.ClientOSError(*cause.args)
        if failure.kind == "connect_timeout":
            return aiohttp.ConnectionTimeoutError(f"Connection timeout to host {self._req.url}")
        unverified = type(cause).__name__ == "SSLCertVerificationError"
        kind = aiohttp.ClientConnectorCertificateError if unverified else aiohttp.ClientConnectorError
        return original_of(failed) or kind(key, cause)

    async def _send(self) -> AsyncPieces:
        try:
            real = await self._connect()
        except Exception as error:
            raise NotConnected(error) from error
        try:
            real.set_response_params(
                skip_payload=self._req.method == "HEAD", read_until_eof=True, auto_decompress=False
            )
            self._real, real.read_timeout = real.transport, self._timeout.sock_read
            self._real.write(bytes(self._written))
            real.start_timeout()
            while (found := await real.read())[0].code < 200:
                pass
            message, payload = found
            version = f"HTTP/{message.version.major}.{message.version.minor}"
            yield Head(message.code, message.reason, framing.decoded(message.raw_headers), version)
            async for piece in payload.iter_any():
                yield piece
        finally:
            real.close()
