"""The hook in httpcore's asynchronous pool. It follows `on_httpcore`, but names a socket's errors by itself."""

from __future__ import annotations

import functools
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from typing import Any

from lookahead.core.messages import UNSENT, Head, Request
from lookahead.transport import clients, failures, framing, on_httpcore, stack, turns
from lookahead.transport.answer import Failed, Upload, own_transport


def hook(core: Any) -> None:
    pool = core.AsyncConnectionPool
    original, close = pool.handle_async_request, pool.aclose

    @functools.wraps(original)
    async def handle_async_request(self: Any, request: Any) -> Any:
        try:
            if not on_httpcore.is_caught(request):
                return await original(self, request)
            return await _Call(core, original, self, request).make()
        except BaseException as error:
            failures.hide_our_frames(error)
            raise

    @functools.wraps(close)
    async def aclose(self: Any) -> None:
        for call in clients.client_of(self).open_calls():
            await call.aclose()
        clients.client_of(self).close()
        await close(self)

    pool.handle_async_request, pool.aclose = handle_async_request, aclose
    layer, backend = f"{core.__name__}.async", core._backends.auto.AutoBackend
    stack.watch(layer, core.AsyncHTTPConnection, core.AsyncHTTP11Connection, core.AnyIOBackend, backend)
    stack.watch(layer, pool, names=["create_connection"])


def _error(core: Any, failed: Failed) -> Exception | None:
    """What the library's backend would have raised, or None if the connection has just ended."""
    failure = failed.failure
    if failed.original or ":" in failure.raised:
        return failed.original or failures.rebuilt(failure)
    cause = failures.socket_error(failure)
    if failure.kind.endswith("timeout"):
        doing = "Connect" if failure.kind in UNSENT else "Write" if failures.phase(failure) == "write" else "Read"
        error: Exception = getattr(core, f"{doing}Timeout")()
    elif failure.kind == "connect" and failure.errno > 0 and not failures.phase(failure):
        error = core.ConnectError(cause := OSError("All connection attempts failed"))
    elif failure.kind in UNSENT:
        error = core.ConnectError(*[cause] * (failures.is_tls(cause) or failure.errno < 0))
    elif cause:
        error = core.ReadError()
    else:
        return None
    error.__cause__ = cause
    return error


class _Call:
    """One request, and then the stream of its response."""

    def __init__(self, core: Any, original: Callable[..., Any], pool: Any, request: Any) -> None:
        self._core, self._original, self._pool, self._request = core, original, pool, request
        self._upload: Upload | None = None
        self._own: Any = None
        self._answer: Any = None
        self._turns: Any = None

    async def make(self) -> Any:
        pool, request, body = self._pool, self._request, None
        if on_httpcore.is_repeatable(request):
            body = b"".join([piece async for piece in request.stream])
            if type(request.stream).__name__ != "ByteStream":
                request.stream = self._core.Request("GET", "", content=body).stream
        else:
            self._upload = Upload()
        described, client = on_httpcore.describe(self._core, pool, request, body), clients.client_of(pool)
        on_httpcore.refuse_bad_headers(self._core, request, described)
        if client.changes_sender(described.portable):
            for connection in filter(lambda connection: connection.is_idle(), pool.connections):
                await connection.aclose()
        if described.portable:
            await self._take_turn(client)
            client.calls.add(self)
        try:
            return await self._respond(described)
        except BaseException:
            await self.aclose()
            raise

    async def __aiter__(self) -> AsyncIterator[bytes]:
        seen, failure, before = 0, None, b""
        try:
            try:
                while (piece := await self._answer.read()) and type(piece) is not framing.Verbatim:
                    seen, before = seen + len(piece), piece
                    yield bytes(piece)
            except Failed as failed:
                failure, piece = failed, b""
            if failure and (error := _error(self._core, failure)):
                raise error
            if piece or failure:
                skipped = on_httpcore.filler(self._head, seen)  # Only a failure can follow it.
                retold = await self._retell(self._head, [*skipped, framing.reopened(before, piece)], bool(failure))
                async for piece in retold.stream:
                    if not skipped:
                        yield piece
        except BaseException as error:
            await self.aclose()  # As the library's own stream does, also when it is dropped.
            failures.hide_our_frames(error)
            raise

    async def aclose(self) -> None:
        held, self._turns = self._turns, None
        if self._answer:
            self._answer.close()
        if held:
            self._place.leave()
            held.release()

    async def _take_turn(self, client: clients.Client) -> None:
        import anyio

        client.turns = client.turns or anyio.Semaphore(self._pool._max_connections)
        for timeout in turns.timeouts(client, self._request.extensions.get("timeout", {}).get("pool")):
            with anyio.move_on_after(timeout):
                await client.turns.acquire()
                self._turns, self._place = client.turns, turns.place_at(client)
                return
        raise self._core.PoolTimeout()

    async def _respond(self, described: Request) -> Any:
        from lookahead.transport.bridge import AsyncAnswer

        for attempt in on_httpcore.attempts(self._pool, described):
            self._answer, failure = AsyncAnswer(attempt, self._send, self._upload), None
            if self._upload and not (stack.in_shadow() or await self._answer.is_direct()):
                await self._read_upload(self._upload)
            try:
                self._head: Head = await self._answer.head()
            except Failed as failed:
                failure = failed
            if not (failure and failure.failure.kind in UNSENT):
                break
        if failure and (error := _error(self._core, failure)):
            raise error
        if failure or not self._head.version:
            return await self._retell(Head(0, "", (), "") if failure else self._head, [], bool(failure))
        return on_httpcore.response_of(self._core, self._pool, self._request, self._head, self, self._own)

    async def _read_upload(self, upload: Upload) -> None:
        if not upload.stops_here:
            async for piece in self._request.stream:
                upload.add(piece)
                if upload.stops_here:
                    break
        upload.check()

    async def _retell(self, head: Head, pieces: list[bytes], has_ended: bool) -> Any:
        """Have the library's parser read this head, these pieces, and whatever else the answer has."""
        core, call, writer = self._core, self, framing.Writer("GET", head)
        ready = [data for data in (writer.head, *map(writer.piece, filter(None, pieces))) if data]

        class Stream(core.AsyncNetworkStream):  # type: ignore[name-defined,misc]
            async def read(self, max_bytes: int, timeout: float | None = None) -> Any:
                try:
                    return ready.pop(0) if ready else b"" if has_ended else await call._answer.read()
                except Failed as failed:
                    error = _error(core, failed)
                if error:
                    raise error
                return b""

            async def write(self, buffer: bytes, timeout: float | None = None) -> None:
                pass

            async def aclose(self) -> None:
                await call.aclose()

        class Backend(core.AsyncNetworkBackend):  # type: ignore[name-defined,misc]
            async def connect_tcp(self, *args: Any, **kwargs: Any) -> Stream:
                return Stream()

        pool = core.AsyncConnectionPool(max_keepalive_connections=0, network_backend=Backend())
        return await self._original(pool, on_httpcore.blank_request(core, self._request))

    async def _send(self) -> AsyncGenerator[Head | bytes, None]:
        if self._upload:
            self._request.stream = _noting(self._request.stream, self._upload)
        try:
            self._own = response = await self._original(self._pool, self._request)
            try:
                yield on_httpcore.head_of(response)
                async for piece in response.stream:
                    yield piece
            finally:
                await response.aclose()
        except Exception as error:
            raise on_httpcore.failed_with(error) from None


async def _noting(stream: Any, upload: Upload) -> AsyncIterator[bytes]:
    pieces = aiter(stream)
    while True:
        upload.has_ended = True
        with own_transport(False):
            piece = await anext(pieces, None)
        if piece is None:
            return
        upload.add(piece)
        upload.has_ended = False
        yield piece
