"""A client's side of HTTP/1.1: a request as bytes, and a response's bytes as parts. No I/O.

There is no redirect, decompression, cookie jar or added header here: the script's own library does all that.
"""

from __future__ import annotations

import os
import sys
from functools import lru_cache
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import httptools

from lookahead.core.messages import MAX_RESULT, Failure, Head, Part, Request, Trust
from lookahead.transport import framing

IDLE_SECONDS = 30.0  # Under the time after which routers forget a connection without a word.
TIMED_OUT = Failure("read_timeout", "timed out")

_STALE_SECONDS = 1.0  # A reused connection that ends this soon, unanswered, was closed before the request came.
_LARGEST_HEAD = 1 << 20
# A stream's data waits for more to join it, for a share of the call's age: few parts, and little delay to notice.
_BATCH_SHARE, _SHORTEST_BATCH, _LONGEST_BATCH = 0.04, 0.01, 0.5


class Server(NamedTuple):
    host: str
    port: int
    trust: Trust | None


@lru_cache(maxsize=1024)
def _address(origin: str) -> tuple[str, int]:
    url = urlsplit(origin)
    if url.scheme not in ("http", "https") or not url.hostname:
        raise ValueError("its URL must start with http:// or https:// and a host")
    return url.hostname, url.port or (443 if url.scheme == "https" else 80)


def prepare(request: Request) -> tuple[Server, bytes]:
    """Raises ValueError, for `unsendable`."""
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
    return Server(host, port, (request.trust or Trust()) if scheme == "https" else None), head + request.body


def unsendable(key: str, error: ValueError) -> Part:
    """The only part of a request that `prepare` refused."""
    return Part(key, 0, b"", True, None, Failure("connect", f"the request cannot be sent: {error}"))


def unconnected(key: str, error: Exception) -> Part:
    """The only part of a request whose server could not be reached."""
    return Part(key, 0, b"", True, None, _connect_failure(error))


def _connect_failure(error: Exception) -> Failure:
    if isinstance(error, TimeoutError):
        return Failure("connect_timeout", "timed out")
    if is_tls(error):
        return Failure("tls", str(error), getattr(error, "errno", None) or 0)
    return _os_failure("connect", error)


def is_tls(error: Exception) -> bool:
    return isinstance(error, getattr(sys.modules.get("ssl"), "SSLError", ()))


def _os_failure(kind: str, error: Exception) -> Failure:
    """In the words of a blocking socket, which are not asyncio's."""
    code = 0 if is_tls(error) else getattr(error, "errno", None) or 0
    return Failure(kind, f"[Errno {code}] {os.strerror(code)}" if code > 0 else str(error) or repr(error), code)


def batch_seconds(age: float) -> float:
    """For how long a stream's data is held, in a call that is `age` seconds old."""
    return min(max(age * _BATCH_SHARE, _SHORTEST_BATCH), _LONGEST_BATCH)


class Response:
    """One response: parses what arrives, and holds it until it is taken as a part."""

    def __init__(self, key: str, method: str) -> None:
        self.ended = self.reusable = self.found_closed = False
        self.head: Head | None = None
        self.held = 0  # Bytes.
        self._key, self._method = key, method
        self._parser: Any = httptools.HttpResponseParser(self)
        # What Python's own clients put up with.
        self._parser.set_dangerous_leniencies(lenient_optional_cr_before_lf=True, lenient_chunked_length=True)
        self._reason = b""
        self._headers: list[tuple[bytes, bytes]] = []
        self._length: int | None = None
        self._pieces: list[bytes] = []
        self._cuts: list[int] = []
        self._number = self._fed = self._size = 0
        self._failure: Failure | None = None

    def take(self) -> Part:
        head = None if self._number else self.head
        part = Part(self._key, self._number, b"".join(self._pieces), self.ended, head, self._failure, (*self._cuts,))
        self._number += 1
        self._pieces, self._cuts, self.held = [], [], 0
        return part

    def feed(self, data: bytes) -> None:
        if self.ended:
            self.reusable = False
            return
        self._fed += len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self.reusable = False
            self.end(Failure("disconnected", f"the server's response is not valid HTTP: {error}"))
        if self.head is None and self._fed > _LARGEST_HEAD:
            self.end(Failure("disconnected", "the server's response has over 1 MiB of headers"))

    def lost(self, error: Exception | None, age: float) -> None:
        """The connection has ended, `age` seconds after the request was sent."""
        self.reusable = False
        if self.ended:
            return
        self.found_closed = not self._fed and age < _STALE_SECONDS
        if error:
            self.end(_os_failure("disconnected", error))
        elif self.head is None:
            self.end(Failure("disconnected", "Server disconnected without sending a response."))
        elif self._length is not None:
            self._cut_short(f"received {self._size} bytes, expected {self._length}")
        elif framing.is_chunked(self.head.headers):
            self._cut_short("incomplete chunked read")
        else:
            self.end(None)

    def end(self, failure: Failure | None) -> None:
        if not self.ended:
            self.ended, self._failure, self._parser = True, failure, None

    def _cut_short(self, how: str) -> None:
        self.end(Failure("disconnected", f"peer closed connection without sending complete message body ({how})"))

    def _refuse(self) -> None:
        self.head, self._pieces, self._cuts = None, [], []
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
        if self.ended or (status := self._parser.get_status_code()) < 200:
            return
        version = f"HTTP/{self._parser.get_http_version()}"
        self.head = Head(status, self._reason.decode("latin-1"), framing.decoded(self._headers), version)
        self._length = framing.body_length(self._method, self.head)
        if self._length == 0:  # The parser does not know that the answer to HEAD has no body.
            self.on_message_complete()
        elif (self._length or 0) > MAX_RESULT:
            self._refuse()

    def on_body(self, data: bytes) -> None:
        if self.ended:
            self.reusable = False
            return
        self._pieces.append(data)
        self.held += len(data)
        self._size += len(data)
        if self._size > MAX_RESULT:
            self._refuse()

    def on_chunk_complete(self) -> None:
        if self.held and not self.ended:
            self._cuts.append(self.held)

    def on_message_complete(self) -> None:
        if self.head and not self.ended:
            self.reusable = self._parser.should_keep_alive()
            self.end(None)
