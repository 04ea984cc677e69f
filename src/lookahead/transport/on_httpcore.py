"""The hook in httpcore and httpcore2, and so in httpx and the SDKs that are built on it.

It is on the connection pool, where mocks put theirs too. Theirs come later and so lie above it, and answer as they
would under plain Python. A regular response is handed over as it is, which spares the pool and its parser. Anything
else is *retold*: a pool of our own, on a socket that gives the same bytes or error, runs the library's code.
"""

from __future__ import annotations

import copy
import functools
import itertools
from collections.abc import Callable, Iterator
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import UNSENT, Failure, Head, Request
from lookahead.transport import clients, failures, framing, stack, turns
from lookahead.transport.answer import Answer, Failed, Pieces, Upload, own_transport
from lookahead.transport.reader import Reader, failing, on_the_wire

_OWN_EXTENSIONS = frozenset({"sni_hostname", "trace"})
_REPEATABLE = ("ByteStream", "MultipartStream")  # Of httpx and httpcore. Reading one leaves it as it was.
_UNSENT_ERRORS = ("ConnectError", "ConnectTimeout", "PoolTimeout", "ProxyError", "UnsupportedProtocol")
_STAGGER = 0.25  # anyio's and trio's.


def hook(core: Any) -> None:
    from lookahead.transport import on_httpcore_async

    pool = core.ConnectionPool
    original, close = pool.handle_request, pool.close

    @functools.wraps(original)
    def handle_request(self: Any, request: Any) -> Any:
        try:
            return _Call(core, original, self, request).make() if is_caught(request) else original(self, request)
        except BaseException as error:
            failures.hide_our_frames(error)
            raise

    @functools.wraps(close)
    def closing(self: Any) -> None:
        for call in clients.client_of(self).open_calls():
            call.close()
        clients.client_of(self).close()
        close(self)

    pool.handle_request, pool.close = handle_request, closing
    stack.watch(core.__name__, core.HTTPConnection, core.HTTP11Connection, core.SyncBackend)
    stack.watch(core.__name__, core._backends.sync.SyncStream)
    stack.watch(core.__name__, pool, names=["create_connection"])
    on_httpcore_async.hook(core)


def is_caught(request: Any) -> bool:
    """A WebSocket or a tunnel is a raw socket, not an exchange."""
    if marks.runtime is None or request.method == b"CONNECT" or request.url.scheme not in (b"http", b"https"):
        return False
    return not any(len(name) == 7 and name.lower() == b"upgrade" for name, _ in request.headers)


def is_repeatable(request: Any) -> bool:
    """Whether its body may be read before it is known that there is a server to send it to."""
    kind = type(request.stream)
    if kind.__name__ not in _REPEATABLE or not kind.__module__.startswith(("httpx", "httpcore")):
        return False
    if kind.__name__ == "ByteStream":
        return True
    length = framing.declared_length(framing.decoded(request.headers))
    return length is not None and length <= framing.MAX_UPLOAD


def describe(core: Any, pool: Any, request: Any, body: bytes | None) -> Request:
    url, headers, timeouts = request.url, framing.decoded(request.headers), request.extensions.get("timeout", {})
    method, target, is_tls = request.method.decode("latin-1"), url.target.decode("latin-1"), url.scheme == b"https"
    is_async = isinstance(pool, core.AsyncConnectionPool)
    options = clients.carried(pool._socket_options)
    portable = (
        body is not None
        and type(pool) in (core.ConnectionPool, core.AsyncConnectionPool)
        and type(pool._network_backend).__name__ == ("AutoBackend" if is_async else "SyncBackend")
        and type(pool._network_backend).__module__.startswith(core.__name__)
        and not any(map(callable, (*vars(pool).values(), *vars(pool._network_backend).values())))
        and not (getattr(pool, "_proxy", None) or pool._uds or pool._local_address)
        and pool._http1
        and not (pool._http2 and is_tls)
        and options is not None
        and _OWN_EXTENSIONS.isdisjoint(request.extensions)
        and framing.is_plain_request(method, target, headers, body)
        and stack.is_untouched(core.__name__ + ".async" * is_async, *["asyncio"] * is_async)
    )
    trust = None
    if portable and is_tls:
        from lookahead.transport.trust import trust_of

        trust = trust_of(pool._ssl_context)
        portable = trust is not None
    host = f"[{url.host.decode()}]" if b":" in url.host else url.host.decode()
    address = f"{url.scheme.decode()}://{host}{'' if url.port is None else f':{url.port}'}{target}"
    keep_alive = pool._keepalive_expiry if pool._max_keepalive_connections else 0.0
    return Request(
        *(method, address, headers, body or b"", timeouts.get("connect"), timeouts.get("read"), portable, trust),
        *(timeouts.get("write"), clients.client_of(pool).name, keep_alive, options or ()),
        _STAGGER if is_async else None,
    )


def refuse_bad_headers(core: Any, request: Any, described: Request) -> None:
    """Raise as the transport would, but off the record: the message quotes the header, which may be a key."""
    if described.portable or framing.is_well_formed(described.headers):
        return
    import h11

    try:
        h11.Request(method=request.method, target=request.url.target, headers=request.headers)
    except h11.LocalProtocolError as error:
        raise core.LocalProtocolError(error) from error


def attempts(pool: Any, described: Request) -> list[Request]:
    """If the request does not connect and the pool has `retries`, the pool itself goes on trying."""
    return [described, described._replace(portable=False)] if described.portable and pool._retries else [described]


def head_of(response: Any) -> Head:
    reason, version = response.extensions.get("reason_phrase", b""), response.extensions.get("http_version")
    return Head(
        response.status, reason.decode("latin-1"), framing.decoded(response.headers), (version or b"?").decode()
    )


class _Unopened:
    """Stands for the stream of a request that someone else has sent. Asked about the server, it connects."""

    def __init__(self, core: Any, pool: Any, request: Any) -> None:
        self._core, self._context = core, pool._ssl_context
        self._url, self._extensions = request.url, request.extensions
        self._stream: Any = None

    def get_extra_info(self, info: str) -> Any:
        origin, timeout = self._url.origin, self._extensions.get("timeout", {}).get("connect")
        if (stream := self._stream) is None:
            with own_transport(info != "socket"):  # A replay may ask again, but not send.
                stream = self._core.SyncBackend().connect_tcp(origin.host.decode(), origin.port, timeout)
                if origin.scheme == b"https":
                    stream = stream.start_tls(self._context, origin.host.decode(), timeout)
            self._stream = stream
        return stream.get_extra_info(info)

    def __del__(self) -> None:
        if self._stream:
            self._stream.close()


def response_of(core: Any, pool: Any, request: Any, head: Head, body: Any, own: Any) -> Any:
    """`own` is the response of the script's own transport, if that has sent the request."""
    headers = [(name.encode("latin-1"), value.encode("latin-1")) for name, value in head.headers]
    words = {"http_version": head.version.encode(), "reason_phrase": head.reason.encode("latin-1")}
    extensions = {**words, "network_stream": _Unopened(core, pool, request)}
    response = core.Response(head.status, content=body, extensions=own.extensions if own else extensions)
    response.headers = headers  # Its constructor would check each of them again.
    return response


def failed_with(error: Exception) -> Failed:
    name = type(error).__name__
    detail = {"phase": "write"} if name == "WriteTimeout" else {}
    return Failed(failures.of_library(error, name not in _UNSENT_ERRORS, **detail), error)


def blank_request(core: Any, request: Any) -> Any:
    """A request to retell a response to."""
    return core.Request(request.method, "http://retold/", headers=[(b"Host", b"retold")])


def filler(head: Head, size: int) -> list[bytes]:
    """Stands for the start of a body, which the script has had. Only a body of known length is counted."""
    size = size if framing.declared_length(head.headers) else 0
    return [bytes(framing.PART_SIZE)] * (size // framing.PART_SIZE) + [bytes(size % framing.PART_SIZE)] * bool(size)


class _Call:
    """One request of a synchronous pool, and then the stream of its response."""

    def __init__(self, core: Any, original: Callable[..., Any], pool: Any, request: Any) -> None:
        self._core, self._original, self._pool, self._request = core, original, pool, request
        self._upload: Upload | None = None
        self._own: Any = None
        self._answer: Answer | None = None
        self._turns: Any = None

    def make(self) -> Any:
        pool, request = self._pool, self._request
        body = b"".join(request.stream) if is_repeatable(request) else None
        if body is None:
            self._upload = Upload()
        elif type(request.stream).__name__ != "ByteStream":
            request.stream = [body]
        described, client = describe(self._core, pool, request, body), clients.client_of(pool)
        refuse_bad_headers(self._core, request, described)
        if client.changes_sender(described.portable):
            for connection in filter(lambda connection: connection.is_idle(), pool.connections):
                connection.close()
        if described.portable:
            self._take_turn(client)
            client.calls.add(self)
        try:
            return self._respond(described)
        except BaseException:
            self.close()
            raise

    def __iter__(self) -> Iterator[bytes]:
        try:
            yield from self._body()
        except BaseException as error:
            self.close()  # As the library's own stream does, also when it is dropped.
            failures.hide_our_frames(error)
            raise

    def close(self) -> None:
        held, self._turns = self._turns, None
        if self._answer:
            self._answer.close()
        if held:
            self._place.leave()
            held.release()

    def _take_turn(self, client: clients.Client) -> None:
        """Keep to the pool's `max_connections`, which scripts use as a throttle."""
        if stack.in_shadow():  # It would wait for threads that it lacks.
            return
        made = client.turns or turns.Turns(self._pool._max_connections)
        client.turns = client.turns or made  # Another thread may have been quicker.
        timeouts = turns.timeouts(client, self._request.extensions.get("timeout", {}).get("pool"))
        if (is_taken := turns.on_record(functools.partial(client.turns.take, timeouts))) is False:
            raise self._core.PoolTimeout()
        if is_taken:
            self._turns, self._place = client.turns, turns.place_at(client)

    def _respond(self, described: Request) -> Any:
        for attempt in attempts(self._pool, described):
            failure = interruption = None
            try:
                self._answer = answer = Answer(attempt, self._send, self._upload, wait=False)
            except OSError as error:  # From a signal handler. httpcore takes it for the socket's.
                interruption = error
                break
            if self._upload and not answer.is_direct:
                self._read_upload(self._upload)
            try:
                answer.wait_for_head()
            except Failed as failed:
                failure = failed
            except OSError as error:
                interruption = error
            if not (failure and failure.failure.kind in UNSENT):
                break
        if interruption:
            return self._retell(failing(interruption))
        if failure:
            return self._fail(failure)
        if not answer.head.version:
            return self._retell(on_the_wire(described.method, answer.head, answer))
        return response_of(self._core, self._pool, self._request, answer.head, self, self._own)

    def _body(self) -> Iterator[bytes]:
        assert self._answer
        pieces, head, seen = iter(self._answer), self._answer.head, 0
        rest: Iterator[bytes]
        own, before = None, b""
        try:
            for piece in pieces:
                if type(piece) is framing.Verbatim:
                    rest = itertools.chain([framing.reopened(before, piece)], pieces)
                    break
                seen, before = seen + len(piece), piece
                yield bytes(piece)
            else:
                return
        except Failed as failed:
            rest, own = failing(failed), own_error(failed)
        except OSError as interruption:
            rest = failing(interruption)
        if own:
            raise own
        skipped = filler(head, seen)  # Only a failure can follow it.
        for piece in self._retell(on_the_wire("GET", head, itertools.chain(skipped, rest))).stream:
            if not skipped:
                yield piece

    def _read_upload(self, upload: Upload) -> None:
        """In a replay, the script's iterator has to end up where it did."""
        if not upload.stops_here:
            for piece in self._request.stream:
                upload.add(piece)
                if upload.stops_here:
                    break
        upload.check()

    def _fail(self, failed: Failed) -> Any:
        failure, pool = failed.failure, self._pool
        is_tunnelled = failures.phase(failure) and (getattr(pool, "_proxy", None) or hasattr(pool, "_proxy_url"))
        if error := own_error(failed):
            raise error
        if failure.kind not in UNSENT:
            return self._retell(failing(failed), failure if failures.phase(failure) == "write" else None)
        if failure.raised and (is_tunnelled or not stack.is_untouched()):
            raise failures.rebuilt(failure)
        with failures.connecting_fails(failure):
            return self._original(_twin(pool, self._core.SyncBackend()), self._request)

    def _retell(self, data: Iterator[bytes], unwritable: Failure | None = None) -> Any:
        core, is_tls = self._core, self._request.url.scheme == b"https"
        reader = Reader(data, self.close, is_tls, unwritable)

        class Backend(core.NetworkBackend):  # type: ignore[name-defined,misc]
            def connect_tcp(self, *args: Any, **kwargs: Any) -> Any:
                return core._backends.sync.SyncStream(reader.as_socket())

        pool = core.ConnectionPool(max_keepalive_connections=0, network_backend=Backend())
        if not is_tls and _is_forwarding(self._pool):  # The library's code for a proxy is in each traceback.
            pool = _twin(self._pool, Backend())
        return self._original(pool, blank_request(core, self._request))

    def _send(self) -> Pieces:
        if self._upload:
            self._request.stream = _noting(self._request.stream, self._upload)
        try:
            self._own = response = self._original(self._pool, self._request)
            try:
                yield head_of(response)
                yield from response.stream
            finally:
                response.close()
        except Exception as error:
            raise failed_with(error) from None


def _twin(pool: Any, backend: Any) -> Any:
    twin = copy.copy(pool)
    twin._connections, twin._requests, twin._retries, twin._network_backend = [], [], 0, backend
    twin._max_keepalive_connections = 0
    return twin


def _is_forwarding(pool: Any) -> bool:
    proxy = getattr(pool, "_proxy_url", None) or getattr(getattr(pool, "_proxy", None), "url", None)
    return bool(proxy and proxy.scheme == b"http" and pool._http1)


def own_error(failed: Failed) -> Exception | None:
    """What the script's own transport raised, unless retelling the failure gives the same."""
    return failed.original or (None if failures.is_the_sockets(failed.failure) else failures.rebuilt(failed.failure))


def _noting(stream: Any, upload: Upload) -> Iterator[bytes]:
    pieces = iter(stream)
    while True:
        upload.has_ended = True  # Also if the iterator raises, which it has to do in a replay too.
        with own_transport(False):
            piece = next(pieces, None)
        if piece is None:
            return
        upload.add(piece)
        upload.has_ended = False
        yield piece
