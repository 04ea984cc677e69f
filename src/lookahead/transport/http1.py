"""A client's side of HTTP/1.1: a request as bytes, and a response's bytes as parts. No I/O.

There is no redirect, decompression, cookie jar or added header here: the script's own library does all that.
Nor is any response refused. What every client reads alike is *regular*, and is taken apart. Anything else is relayed
verbatim, so that the script's own parser accepts or refuses it, and is looked at only to find where it ends.
"""

from __future__ import annotations

import re
from collections.abc import Callable
from functools import lru_cache
from typing import NamedTuple
from urllib.parse import urlsplit

from lookahead.core.messages import MAX_RESULT, Failure, Head, Part, Request, Trust
from lookahead.transport import clients, failures, framing

IDLE_SECONDS = 30.0  # Under the time after which routers forget a connection without a word.
TIMED_OUT = Failure("read_timeout", "timed out")
WRITE_TIMED_OUT = Failure("read_timeout", "timed out", detail=(("phase", "write"),))

_STALE_SECONDS = 1.0  # A reused connection that ends this soon, unanswered, was closed before the request came.
_LONGEST_LINE, _LARGEST_HEAD = 8000, 1 << 20
_REGULAR_SIZE, _REGULAR_COUNT = 60_000, 99  # h11 refuses a head of 100 KB, and http.client one of 100 headers.
# A stream's data waits for more to join it, for a share of the call's age: few parts, and little delay to notice.
_BATCH_SHARE, _SHORTEST_BATCH, _LONGEST_BATCH = 0.04, 0.01, 0.5
_UNREADABLE = Head(502, "", (), "")

_END_OF_HEAD = re.compile(rb"\n\r?\n")
_STATUS = re.compile(r"(HTTP/1\.[01]) ([1-9]\d\d) ((?:[ -~\xa1-\xff]*[!-~\xa1-\xff])?)\r\n")
_HEADER = re.compile(r"([-!#$%&'*+.^_`|~0-9a-zA-Z]+): ((?:[!-~\x80-\xff][\t -~\x80-\xff]*(?<![\t ]))?)\r\n")
_ANY_STATUS = re.compile(r"HTTP/\S+\s+(\d{3})")
_ANY_HEADER = re.compile(r"^([^:\n]*?)[ \t]*:[ \t]*(.*?)\s*?$", re.MULTILINE)
_SIZE = re.compile(rb"([0-9a-fA-F]{1,15})\r\n")
_ANY_SIZE = re.compile(rb"\s*([0-9a-fA-F]{1,16})\b")


class Server(NamedTuple):
    """All that two requests must agree on to share a connection."""

    host: str
    port: int
    trust: Trust | None
    options: tuple[tuple[int, int, int], ...] = ()
    opened: str | None = None  # As in a `Request` that is outward only.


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
    if request.socket_options and clients.carried(request.socket_options) is None:  # A node may have privileges.
        raise ValueError("it has a socket option that only the script itself may set")
    trust = (request.trust or Trust()) if scheme == "https" else None
    opened = request.opened if request.is_outward_only else None
    return Server(host, port, trust, request.socket_options, opened), head + request.body


def unsendable(key: str, error: ValueError) -> Part:
    """The only part of a request that `prepare` refused."""
    return failed(key, Failure("ours", f"the request cannot be sent: {error}"))


def failed(key: str, failure: Failure) -> Part:
    """The only part of a request that got no answer."""
    return Part(key, 0, b"", True, None, failure)


def batch_seconds(age: float) -> float:
    """For how long a stream's data is held, in a call that is `age` seconds old."""
    return min(max(age * _BATCH_SHARE, _SHORTEST_BATCH), _LONGEST_BATCH)


def _regular(text: str) -> Head | None:
    """The head, if every client would read it, and read it alike."""
    if len(text) > _REGULAR_SIZE or not (status := _STATUS.match(text)):
        return None
    headers = tuple(_HEADER.findall(text, status.end()))
    size = status.end() + sum([len(name) + len(value) + 4 for name, value in headers]) + 2
    if size != len(text) or len(headers) > _REGULAR_COUNT:
        return None
    head = Head(int(status[2]), status[3], headers, status[1])
    framed = [(name, value) for name, value in headers if name.lower() in ("content-length", "transfer-encoding")]
    if not framed:
        return head
    name, value = framed[0]
    if name.lower() == "content-length":
        is_plain = _is_length(value)
    else:
        is_plain = value == "chunked" and head.version == "HTTP/1.1" and head.status not in (204, 304)
    return head if is_plain and len(framed) == 1 else None


def _is_length(value: str) -> bool:
    return value.isdecimal() and len(value) < 19


def _irregular(text: str) -> Head:
    """As much of a head as can be made out."""
    status = _ANY_STATUS.match(text)
    return Head(int(status[1]), "", tuple(_ANY_HEADER.findall(text.partition("\n")[2])), "") if status else _UNREADABLE


class Response:
    """One response: parses what arrives, and holds it until it is taken as a part."""

    def __init__(self, key: str, method: str) -> None:
        self.ended = self.reusable = self.found_closed = False
        self.head: Head | None = None
        self.held = 0  # Bytes.
        self._key, self._method = key, method
        self._read: Callable[[bytes, int], int] = self._read_head  # Takes what it can at an offset, and says how far.
        self._unread = b""
        self._left = 0  # Of the body, or of the chunk.
        self._pieces: list[bytes] = []
        self._cuts: list[int] = []
        self._raw_from: int | None = None
        self.number = 0  # Of the next part.
        self._fed = self._size = 0
        self._is_passing = self._keeps_alive = self._is_chunk_split = False
        self._failure: Failure | None = None

    @property
    def has_length(self) -> bool:
        return self._read == self._read_body

    @property
    def is_too_large(self) -> bool:
        """Whether the next part is the last that may be saved. Take it at once."""
        expected = self._size + self.held + (self._left if self.has_length else 0)
        return expected > MAX_RESULT and not (self._is_passing or self.ended)

    def take(self) -> Part:
        last, failure = self.ended, self._failure
        if self.is_too_large:
            self._is_passing, last, failure = True, True, framing.TOO_LARGE
        if self._read == self._read_chunk and self._raw_from is None and self.held > (0, *self._cuts)[-1]:
            self._cuts.append(self.held + self._left)  # A cut beyond the data says how long its last chunk is.
            self._is_chunk_split = True
        head, data = None if self.number else self.head, b"".join(self._pieces)
        part = Part(self._key, self.number, data, last, head, failure, (*self._cuts,), self._raw_from)
        self.number, self._size = self.number + 1, self._size + self.held
        self._pieces, self._cuts, self.held = [], [], 0
        self._raw_from = None if self._raw_from is None else 0
        return part

    def feed(self, data: bytes) -> None:
        self._fed += len(data)
        if self._raw_from is not None and not self.ended:
            self._hold(data)
        data, at = self._unread + data, 0
        while not self.ended and at < len(data) and (reached := self._read(data, at)) >= 0:
            at = reached
        self._unread = data[at:]
        if self.ended and self._unread:
            self.reusable = False

    def lost(self, error: Exception | None, age: float) -> None:
        """The connection has ended, `age` seconds after the request was sent."""
        self.reusable = False
        if self.ended:
            return
        self.found_closed = not self._fed and age < _STALE_SECONDS
        if error:
            self.end(failures.of_socket(error, True))
        elif self._read == self._read_to_the_end:
            self.end(None)
        else:
            self.end(Failure("disconnected", "the server closed the connection before its response was whole"))

    def end(self, failure: Failure | None) -> None:
        if self.ended:
            return
        if failure and self._read in (self._read_chunk, self._read_end_of_chunk):
            self._reopen_chunk(self._unread)
        elif failure and self._unread:
            self._relay(self._unread)
        self.ended, self._failure = True, failure
        self._read = lambda *_: -1  # A method of its own would keep it for the collector.

    def _hold(self, data: bytes) -> None:
        self._pieces.append(data)
        self.held += len(data)

    def _relay(self, rest: bytes) -> None:
        """From here on, everything is verbatim."""
        if self._raw_from is None:
            self._raw_from, self._keeps_alive, self.head = self.held, False, self.head or _UNREADABLE
            self._hold(rest)

    def _reopen_chunk(self, rest: bytes) -> None:
        """The chunk in hand has gone wrong, so it is relayed, with its size line unless an earlier part had that."""
        if self._raw_from is None:
            data, start = b"".join(self._pieces), self._cuts[-1] if self._cuts else 0
            self._pieces, self.held, size = [data[:start]], start, len(data) - start + self._left
            self._relay((b"%x\r\n" % size if size and not self._is_chunk_split else b"") + data[start:] + rest)

    def _finish(self) -> None:
        self.reusable = self._keeps_alive
        self.end(None)

    # The states.

    def _read_head(self, data: bytes, at: int) -> int:
        found = _END_OF_HEAD.search(data, at)
        if not b"HTTP/".startswith(data[at : at + 5]) or (not found and len(data) > _LARGEST_HEAD):
            self._relay(data[at:])
            self._read = self._read_to_the_end
            return at
        if not found:
            return -1
        text = data[at : found.end()].decode("latin-1")
        head = _regular(text) if self._raw_from is None else None
        if head and head.status == 100:  # Every client skips it.
            return found.end()
        if head and head.status >= 200:
            options = ",".join([value for name, value in head.headers if name.lower() == "connection"]).lower()
            self._keeps_alive = "close" not in options and (head.version == "HTTP/1.1" or "keep-alive" in options)
        else:
            head = _irregular(text)
            self._relay(data[at:])
        self.head = head
        if head.status >= 200 or head.status == 101:
            self._begin_body(head)
        return found.end()

    def _begin_body(self, head: Head) -> None:
        length = framing.body_length(self._method, head)
        is_empty = length == 0 and (self._method == "HEAD" or not framing.is_chunked(head.headers))
        if not (head.version or is_empty):  # Clients disagree on where it ends, so wait for the longest reading.
            values = ",".join(value for name, value in head.headers if name.lower() == "content-length").split(",")
            sizes = [int(value) for value in map(str.strip, values) if _is_length(value)]
            length = max(sizes) if sizes and not framing.is_chunked(head.headers) else None
        if length == 0:
            self._finish()
        elif length:
            self._read, self._left = self._read_body, length
        else:
            self._read = self._read_size if framing.is_chunked(head.headers) else self._read_to_the_end

    def _take_body(self, data: bytes, at: int, end: int) -> int:
        end = min(end, len(data))
        if self._raw_from is None:
            self._hold(data[at:end])
        self._left -= end - at
        return end

    def _read_to_the_end(self, data: bytes, at: int) -> int:
        return self._take_body(data, at, len(data))

    def _read_body(self, data: bytes, at: int) -> int:
        end = self._take_body(data, at, at + self._left)
        if not self._left:
            self._finish()
        return end

    def _read_size(self, data: bytes, at: int) -> int:
        if self._raw_from is None and (reached := self._read_whole_chunks(data, at)) > at:
            return reached
        end = data.find(b"\n", at) + 1
        if not end and len(data) - at < _LONGEST_LINE:
            return -1
        if not _SIZE.match(data, at):
            self._relay(data[at:])
        if not (end and (size := _ANY_SIZE.match(data, at, end))):
            self._read = self._read_to_the_end
            return at
        self._left = int(size[1], 16)
        if self._left:
            self._read, self._is_chunk_split = self._read_chunk, False
            return end
        self._read = self._read_trailers
        return at

    def _read_whole_chunks(self, data: bytes, at: int) -> int:
        """The usual case, in one loop, since a stream has a chunk for each token."""
        pieces, cuts, held = self._pieces, self._cuts, self.held
        while size := _SIZE.match(data, at):
            start = size.end()
            end = start + int(size[1], 16)
            if start == end or data[end : end + 2] != b"\r\n":
                break
            pieces.append(data[start:end])
            held += end - start
            cuts.append(held)
            at = end + 2
        self.held = held
        return at

    def _read_chunk(self, data: bytes, at: int) -> int:
        end = self._take_body(data, at, at + self._left)
        if not self._left:
            self._read = self._read_end_of_chunk
        return end

    def _read_end_of_chunk(self, data: bytes, at: int) -> int:
        if data[at : at + 2] == b"\r":
            return -1
        self._read = self._read_size
        if data[at : at + 2] != b"\r\n":
            self._reopen_chunk(data[at:])
            return at + (data[at] == 10)
        if self._raw_from is None and self.held:
            self._cuts.append(self.held)
        return at + 2

    def _read_trailers(self, data: bytes, at: int) -> int:
        """`at` is still at the last chunk's size."""
        if not (found := _END_OF_HEAD.search(data, at)):
            return -1
        if data[at : found.end()].lstrip(b"0") != b"\r\n\r\n":
            keeps_alive = self._keeps_alive
            self._relay(data[at:])
            self._keeps_alive = keeps_alive
        self._finish()
        return found.end()
