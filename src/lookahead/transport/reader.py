"""The reading end of a socket, whose bytes and errors come from an answer."""

from __future__ import annotations

import errno
import functools
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from socket import SHUT_WR
from typing import Any

from lookahead.core.messages import Failure, Head
from lookahead.transport import failures, framing
from lookahead.transport.answer import FULL_READ, Failed, Pieces, own_transport

_RESET_IS_AN_END = sys.version_info < (3, 13)  # So `ssl` reports it.


def on_the_wire(method: str, head: Head, pieces: Iterable[bytes]) -> Iterator[bytes]:
    """The bytes of a response. Raises `Failed`, as the pieces do."""
    writer = framing.Writer(method, head)
    yield writer.head
    try:
        yield from map(writer.piece, pieces)
    except Failed as failed:
        ends_at_close = not framing.is_chunked(head.headers) and framing.declared_length(head.headers) is None
        if head.version and ends_at_close and not failures.socket_error(failed.failure):  # It would pass for success.
            failed.failure = failures.of_library(OSError(errno.ECONNRESET, ""), True)
        raise
    yield writer.end()


def attribute_of(connect: Callable[[], Any], name: str) -> Any:
    """That of a real socket. If it only tells about the connection, a replay may connect for it again."""
    with own_transport(name.startswith("get") or name in ("cipher", "version", "selected_alpn_protocol")):
        return getattr(connect(), name)


def failing(error: BaseException) -> Iterator[bytes]:
    yield from ()
    raise error


class Reader:
    """It has the methods that `socket.SocketIO` and httpcore use."""

    def __init__(
        self, data: Iterator[bytes], on_close: Callable[[], None], tls: bool, unwritable: Failure | None = None
    ) -> None:
        self._data: Iterator[bytes] = filter(None, data)
        self._on_close, self._tls, self._unwritable = on_close, tls, unwritable
        self._rest = memoryview(b"")
        self._ready: int | None = None
        self._is_shut = False
        self.on_shutdown: Callable[[int], None] = lambda _: None
        self.timeout: float | None = None
        self.on_timeout: Callable[[float | None], None] = lambda _: None
        self.real: Callable[[], Any] | None = None  # Gives a real socket to the same server.

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_") or not self.real:
            raise AttributeError(name)
        return attribute_of(self.real, name)

    def recv(self, size: int, buffer: Any = None) -> Any:
        try:
            self._rest = self._rest or memoryview(self._next())
        except BaseException as error:
            failures.hide_our_frames(error)
            raise
        data, self._rest = self._rest[:size], self._rest[size:]
        if buffer is None:
            return bytes(data)
        buffer[: len(data)] = data
        return len(data)

    def recv_into(self, buffer: Any) -> Any:
        try:
            return self.recv(len(buffer), buffer)
        except BaseException as error:
            failures.hide_our_frames(error)
            raise

    read = recv  # As an `SSLObject` has it.

    def has_more(self, may_wait: bool) -> bool:
        """Whether a read would give bytes or an error. If finding out would take a wait, it is taken to."""
        if self._rest or may_wait:
            return True
        try:
            self._rest = memoryview(self._next())
        except OSError as error:
            self._data = failing(error)
            return True
        return bool(self._rest)

    def fileno(self) -> int:
        """A descriptor that is always ready."""
        if self._ready is None:
            self._ready = os.open(os.devnull, os.O_RDONLY)
        return self._ready

    def close_descriptor(self) -> None:
        ready, self._ready = self._ready, None
        if ready is not None:
            os.close(ready)

    def close(self) -> None:
        self.close_descriptor()
        self._on_close()

    _decref_socketios = close

    def shutdown(self, how: int) -> None:
        """This is how a script wakes a thread that is reading. The response then seems to end."""
        if how != SHUT_WR:
            self._is_shut = True
            self.on_shutdown(how)
            self._on_close()

    def settimeout(self, seconds: float | None) -> None:
        self.timeout = seconds
        self.on_timeout(seconds)

    def gettimeout(self) -> float | None:
        return self.timeout

    def send(self, data: bytes) -> int:
        if self._unwritable and (error := failures.socket_error(self._unwritable, self._tls)):
            raise error
        return len(data)

    sendall = send

    def as_socket(self) -> Any:
        """With TLS, its errors pass through the frames of an `SSLSocket`."""
        return _tls_socket()(self) if self._tls else self

    def _next(self) -> bytes:
        try:
            return next(self._data, b"")
        except Failed as failed:
            failure, original = failed.failure, failed.original
        if self._is_shut and failure.errno == errno.EBADF:
            return b""
        if not failures.is_the_sockets(failure):
            raise original or failures.rebuilt(failure)
        if self._tls and _RESET_IS_AN_END and failure.errno == errno.ECONNRESET and not failure.raised:
            return b""
        if error := failures.socket_error(failure, self._tls):
            raise error
        return b""


@functools.cache
def _tls_socket() -> Callable[[Reader], Any]:
    import ssl

    class TLSSocket:
        recv, recv_into, read = ssl.SSLSocket.recv, ssl.SSLSocket.recv_into, ssl.SSLSocket.read
        suppress_ragged_eofs = True

        def __init__(self, reader: Reader) -> None:
            self._sslobj = reader

        def _checkClosed(self) -> None:
            pass

        def __getattr__(self, name: str) -> Any:
            return getattr(self._sslobj, name)

    return TLSSocket


def parts_from(real: Any, method: str, start: bytes = b"") -> Pieces:
    """Read a response from the script's own socket. `start` has been read from it already."""
    from lookahead.transport.http1 import Response

    response = Response("", method)
    response.feed(start)
    file = real.makefile("rb")
    try:
        while not response.ended:
            try:
                data = getattr(file, "read1", file.read)(1 << 16)
            except OSError as error:
                response.end(failures.of_library(error, True))
                break
            except Exception as error:
                raise Failed(failures.of_library(error, True), error) from None
            response.feed(data) if data else response.lost(None, 0.0)
            is_due = len(data) < FULL_READ or response.held >= framing.PART_SIZE or response.is_too_large
            if response.head and is_due and not response.ended:
                yield response.take()
    finally:
        file.close()
    yield response.take()
