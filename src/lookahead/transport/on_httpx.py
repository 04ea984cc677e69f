"""The hook in httpx and httpx2, whose transports are alike."""

from __future__ import annotations

import contextlib
import functools
import threading
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import UNSENT, Failure, Head, Request
from lookahead.transport import framing
from lookahead.transport.answer import Answer, Failed, Pieces

_KINDS = {
    "ConnectError": "connect",
    "LocalProtocolError": "connect",
    "ProxyError": "connect",
    "UnsupportedProtocol": "connect",
    "ConnectTimeout": "connect_timeout",
    "PoolTimeout": "connect_timeout",
    "ReadTimeout": "read_timeout",
    "WriteTimeout": "read_timeout",
}
_ERRORS = {"connect": "ConnectError", "tls": "ConnectError", "connect_timeout": "ConnectTimeout"}
_OWN_EXTENSIONS = frozenset({"sni_hostname", "target", "trace"})


def hook(httpx: Any) -> None:
    _hook_sync(httpx)
    _hook_async(httpx)


def _hook_sync(httpx: Any) -> None:
    original = httpx.HTTPTransport.handle_request

    class Body(httpx.SyncByteStream):  # type: ignore[misc]
        def __init__(self, answer: Answer, release: Callable[[], None]) -> None:
            self._answer, self._release = answer, release

        def __iter__(self) -> Iterator[bytes]:
            try:
                with _as_while_reading(httpx):
                    yield from self._answer
                return
            except Failed as failed:
                error = _error(httpx, failed)
            raise error

        def close(self) -> None:
            self._answer.close()
            self._release()

    @functools.wraps(original)
    def handle_request(self: Any, request: Any) -> Any:
        if marks.runtime is None or _leaves_http(request):
            return original(self, request)

        def send() -> Pieces:
            response = original(self, request)
            try:
                yield _head(response)
                yield from response.stream
            finally:
                response.stream.close()

        body = request.read() if _is_bounded(request) else None
        with _on_error(_take_turn(httpx, self, request)) as release:
            for described in _attempts(httpx, self._pool, request, body):
                try:
                    with _as_while_reading(httpx):
                        answer = Answer(described, send, _classify)
                    return _response(httpx, answer.head, Body(answer, release))
                except Failed as failed:
                    error = _error(httpx, failed)
                    if failed.failure.kind not in UNSENT:
                        break
            raise error

    httpx.HTTPTransport.handle_request = handle_request


def _hook_async(httpx: Any) -> None:
    original = httpx.AsyncHTTPTransport.handle_async_request

    class Body(httpx.AsyncByteStream):  # type: ignore[misc]
        def __init__(self, answer: Any, release: Callable[[], None]) -> None:
            self._answer, self._release = answer, release

        async def __aiter__(self) -> AsyncIterator[bytes]:
            try:
                while piece := await self._answer.read():
                    yield piece
                return
            except Failed as failed:
                error = _error(httpx, failed)
            raise error

        async def aclose(self) -> None:
            self._answer.close()
            self._release()

    @functools.wraps(original)
    async def handle_async_request(self: Any, request: Any) -> Any:
        if marks.runtime is None or _leaves_http(request):
            return await original(self, request)
        from lookahead.transport.bridge import AsyncAnswer

        async def send() -> AsyncGenerator[Head | bytes, None]:
            response = await original(self, request)
            try:
                yield _head(response)
                async for piece in response.stream:
                    yield piece
            finally:
                await response.stream.aclose()

        body = await request.aread() if _is_bounded(request) else None
        with _on_error(await _await_turn(httpx, self, request)) as release:
            for described in _attempts(httpx, self._pool, request, body):
                answer = AsyncAnswer(described, send, _classify)
                try:
                    return _response(httpx, await answer.head(), Body(answer, release))
                except Failed as failed:
                    error = _error(httpx, failed)
                    if failed.failure.kind not in UNSENT:
                        break
            raise error

    httpx.AsyncHTTPTransport.handle_async_request = handle_async_request


@contextlib.contextmanager
def _on_error(release: Callable[[], None]) -> Iterator[Callable[[], None]]:
    try:
        yield release
    except BaseException:
        release()
        raise


@contextlib.contextmanager
def _as_while_reading(httpx: Any) -> Iterator[None]:
    """httpcore takes an OSError that a signal handler raises during a wait for one of the socket's."""
    try:
        yield
    except OSError as error:
        raise (httpx.ReadTimeout if isinstance(error, TimeoutError) else httpx.ReadError)(str(error)) from error


def _take_turn(httpx: Any, transport: Any, request: Any) -> Callable[[], None]:
    """Keep to the client's `max_connections`, which scripts use as a throttle. Returns what ends the turn."""
    if threading.get_ident() == threading.main_thread().ident:  # A shadow would wait for threads that it lacks.
        return lambda: None
    turns = vars(transport).setdefault("_lookahead_turns", threading.Semaphore(transport._pool._max_connections))
    if not turns.acquire(timeout=request.extensions.get("timeout", {}).get("pool")):
        raise httpx.PoolTimeout("")
    return functools.cache(turns.release)  # Only the first call counts.


async def _await_turn(httpx: Any, transport: Any, request: Any) -> Callable[[], None]:
    import anyio

    if not hasattr(transport, "_lookahead_turns"):
        transport._lookahead_turns = anyio.Semaphore(transport._pool._max_connections)
    with anyio.move_on_after(request.extensions.get("timeout", {}).get("pool")):
        await transport._lookahead_turns.acquire()
        return functools.cache(transport._lookahead_turns.release)
    raise httpx.PoolTimeout("")


def _leaves_http(request: Any) -> bool:
    """A WebSocket or a tunnel is a raw socket, not an exchange."""
    return request.method == "CONNECT" or "upgrade" in request.headers


def _is_bounded(request: Any) -> bool:
    if hasattr(request, "_content"):
        return True
    length = request.headers.get("content-length", "0")
    return "transfer-encoding" not in request.headers and length.isdecimal() and int(length) <= framing.MAX_UPLOAD


def _attempts(httpx: Any, pool: Any, request: Any, body: bytes | None) -> Iterator[Request]:
    """The request. If that does not connect and the transport has `retries`, the same for the transport to send."""
    url, headers, timeouts = request.url, framing.decoded(request.headers.raw), request.extensions.get("timeout", {})
    if not framing.is_well_formed(headers):
        _refuse(httpx, request)
    portable = (
        body is not None
        and url.scheme in ("http", "https")
        and type(pool).__name__ in ("ConnectionPool", "AsyncConnectionPool")
        and type(pool._network_backend).__name__ in ("SyncBackend", "AutoBackend")
        and not (getattr(pool, "_proxy", None) or pool._uds or pool._local_address)
        and pool._http1
        and _OWN_EXTENSIONS.isdisjoint(request.extensions)
        and len(body) == (framing.declared_length(headers) or 0) <= framing.MAX_UPLOAD
        and not framing.is_chunked(headers)
    )
    trust = None
    if portable and url.scheme == "https":
        from lookahead.transport.trust import trust_of

        trust = trust_of(pool._ssl_context)
        portable = trust is not None
    address = f"{url.scheme}://{url.netloc.decode()}{url.raw_path.decode()}"
    described = Request(
        request.method, address, headers, body or b"", timeouts.get("connect"), timeouts.get("read"), portable, trust
    )
    yield described
    if portable and pool._retries:
        yield described._replace(portable=False)


def _refuse(httpx: Any, request: Any) -> None:
    """Raise as the transport would, but off the record: the message quotes the header, which may be a key."""
    import h11

    try:
        h11.Request(method=request.method, target=request.url.raw_path, headers=request.headers.raw)
    except h11.LocalProtocolError as error:
        raise httpx.LocalProtocolError(str(error)) from error


def _head(response: Any) -> Head:
    return Head(
        response.status_code, response.reason_phrase, framing.decoded(response.headers.raw), response.http_version
    )


def _response(httpx: Any, head: Head, body: Any) -> Any:
    return httpx.Response(
        head.status,
        headers=[(name.encode("latin-1"), value.encode("latin-1")) for name, value in head.headers],
        stream=body,
        extensions={"http_version": head.version.encode(), "reason_phrase": head.reason.encode("latin-1")},
    )


def _classify(error: Exception) -> Failure:
    name = type(error).__name__
    return Failure(_KINDS.get(name, "disconnected"), str(error), raised=name)


def _error(httpx: Any, failed: Failed) -> Exception:
    if failed.original:
        return failed.original
    failure = failed.failure
    if failure.kind == "disconnected":
        name = "ReadError" if failure.errno else "RemoteProtocolError"
    else:
        name = _ERRORS.get(failure.kind, "ReadTimeout")
    error: Exception = (getattr(httpx, failure.raised, None) or getattr(httpx, name))(failure.message)
    return error
