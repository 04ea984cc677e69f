"""A socket for `http.client` to talk to, so that it writes the request and parses the response as it always does."""

from __future__ import annotations

import errno
import io
import os
import socket
from collections.abc import Callable, Iterator
from typing import Any

from lookahead.core.messages import Failure, Head, Request, Trust
from lookahead.transport import framing
from lookahead.transport.answer import Answer, Failed, Pieces

_SOCKET_ERRORS = ("builtins", "socket", "ssl")
_IN_MEMORY = (type(None), bytes, bytearray, memoryview, str)


class FakeSocket:
    """Keeps what is sent. `ask` makes the exchange, and `makefile` gives its response as bytes."""

    def __init__(self, origin: str, body: Any, headers: Any) -> None:
        self._origin, self._body = origin, body
        self._sent: list[bytes] = []
        self._answer: Answer | None = None
        self._error: Exception | None = None
        self.timeouts: list[float | None] = []
        self._bounded = isinstance(body, _IN_MEMORY) or any(
            str(name).lower() == "content-length" and str(size).isdecimal() and int(size) <= framing.MAX_UPLOAD
            for name, size in (headers or {}).items()
        )
        self.body_to_write = body if self._bounded else iter(())  # An endless stream is left for the real socket.

    def settimeout(self, seconds: Any) -> None:
        self.timeouts.append(seconds if isinstance(seconds, int | float | None) else socket.getdefaulttimeout())

    def sendall(self, data: bytes) -> None:
        self._sent.append(bytes(data))

    def close(self) -> None:
        """The response outlives the socket."""

    def ask(self, portable: bool, trust: Trust | None, send: Callable[[Any], Pieces]) -> None:
        """Make the exchange. `send` takes a body, and sends the request on a real connection. Raises `Failed`."""
        first, headers = framing.parse_head(self._sent[0])  # The head is always sent on its own.
        method, target, _ = first.split(" ")
        body = b"".join(self._sent[1:])
        portable = (
            portable
            and self._bounded
            and target.startswith("/")
            and (trust is not None or self._origin.startswith("http:"))
            and len(body) == (framing.declared_length(headers) or 0) <= framing.MAX_UPLOAD
            and framing.is_well_formed(headers)
        )
        url = self._origin + target if target.startswith("/") else target
        request = Request(method, url, headers, body, self.timeouts[0], self.timeouts[-1], portable, trust)
        unread = self._body if isinstance(self._body, _IN_MEMORY) or not self._bounded else body
        self._answer = Answer(request, lambda: send(unread), classify)

    def fail(self, failed: Failed) -> None:
        """Have the failure strike when the response is read."""
        self._error = original_of(failed) or os_error(failed.failure)

    def interrupt(self, error: OSError) -> None:
        self._error = error

    def makefile(self, mode: str) -> io.BufferedReader[Any]:
        if self._error:
            raise self._error
        return io.BufferedReader(_Response(self._answer))


class _Response(io.RawIOBase):
    def __init__(self, answer: Answer | None) -> None:
        self._answer = answer
        self._pieces = _on_the_wire(answer) if answer else iter(())
        self._rest = memoryview(b"")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        self._rest = self._rest or memoryview(next(self._pieces, b""))
        size = min(len(buffer), len(self._rest))
        buffer[:size], self._rest = self._rest[:size], self._rest[size:]
        return size

    def close(self) -> None:
        if self._answer:
            self._answer.close()
        super().close()


def _on_the_wire(answer: Answer) -> Iterator[bytes]:
    head = answer.head
    chunked = framing.is_chunked(head.headers)
    yield framing.status_bytes(head)
    try:
        for piece in answer:
            yield framing.chunk(piece) if chunked else piece
        if chunked:
            yield framing.chunk(b"")
        return
    except Failed as failed:
        error = os_error(failed.failure)
    if error:
        raise error
    if not chunked and framing.declared_length(head.headers) is None:  # A plain end of file would pass for success.
        raise OSError(errno.ECONNRESET, os.strerror(errno.ECONNRESET))


def os_error(failure: Failure) -> OSError | None:
    """What a real socket would have raised, or None if it would have just ended."""
    if failure.kind.endswith("timeout"):
        return TimeoutError(failure.message)
    if failure.kind == "tls":
        import ssl

        unverified = "CERTIFICATE_VERIFY_FAILED" in failure.message
        return (ssl.SSLCertVerificationError if unverified else ssl.SSLError)(failure.errno, failure.message)
    if failure.errno:
        return (socket.gaierror if failure.errno < 0 else OSError)(failure.errno, failure.message.partition("] ")[2])
    return OSError(failure.message) if failure.kind == "connect" else None


class NotConnected(Exception):
    """Raised from an error that struck before any of the request was sent."""


def classify(error: Exception) -> Failure:
    """The failure behind an error of `http.client`, urllib3 or aiohttp."""
    cause: BaseException = error
    while type(cause).__module__ not in _SOCKET_ERRORS and (deeper := cause.__cause__ or cause.__context__):
        cause = deeper
    unsent, tls = isinstance(error, NotConnected), "SSL" in type(cause).__name__
    if isinstance(cause, TimeoutError):
        return Failure("connect_timeout" if unsent else "read_timeout", "timed out")
    code = getattr(cause, "errno", None) or 0
    if unsent:
        return Failure("tls" if tls else "connect", str(cause), code)
    return Failure("disconnected", str(cause), 0 if tls else code)


def original_of(failed: Failed) -> Exception | None:
    """What the script's own transport has just raised, if it sent the request."""
    error = failed.original
    return error.args[0] if isinstance(error, NotConnected) else error


def pieces_of(response: Any) -> Pieces:
    """An `http.client` response, as it arrives."""
    from http.client import IncompleteRead

    version = "HTTP/1.0" if response.version == 10 else "HTTP/1.1"
    yield Head(response.status, response.reason, tuple(response.headers.raw_items()), version)
    while piece := response.read1(framing.PART_SIZE):
        yield piece
    if response.length:
        raise IncompleteRead(b"", response.length)
    response.close()
