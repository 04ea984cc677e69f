"""The rules of HTTP/1.1 messages that both ends need. No I/O."""

from __future__ import annotations

import re

from lookahead.core.messages import MAX_RESULT, Failure, Head, Headers, Part, Request

MAX_UPLOAD = 32 << 20
"""A larger request body is left to the script's own transport."""
PART_SIZE = 1 << 20
TOO_LARGE = Failure("too_large", f"the response is over {MAX_RESULT >> 20} MiB, so the rest of it was not saved")
"""Ends what is saved of a response. The script never sees it: further parts are passed through."""

_NAME = re.compile(r"[-!#$%&'*+.^_`|~0-9a-zA-Z]+")
_TARGET = re.compile(r"/[!-~]*")
_ORIGIN = re.compile(r"https?://(?:[-\w]{1,63}(?:\.[-\w]{1,63})*\.?|\[[0-9a-fA-F:.]+\])(?::(\d{1,5}))?/", re.ASCII)
_BAD_VALUE = re.compile(r"[\x00\r\n\v\f]|^[ \t]|[ \t]\Z")


def header(headers: Headers, name: str) -> str:
    """The first value of a header, whose name is given in lower case, or ""."""
    for found, value in headers:
        if found.lower() == name:
            return value
    return ""


def is_well_formed(headers: Headers) -> bool:
    return all(_NAME.fullmatch(name) and not _BAD_VALUE.search(value) for name, value in headers)


def is_plain_request(method: str, target: str, headers: Headers, body: bytes) -> bool:
    """Whether this is one whole request, which any server will take for exactly one."""
    names = [name.lower() for name, _ in headers]
    return (
        bool(_NAME.fullmatch(method) and _TARGET.fullmatch(target))
        and is_well_formed(headers)
        and names.count("host") == 1
        and names.count("content-length") <= 1
        and "transfer-encoding" not in names
        and header(headers, "content-length") in ((str(len(body)),) if body else ("", "0"))
        and len(body) <= MAX_UPLOAD
    )


def has_plain_origin(url: str) -> bool:
    """Whether its host and port mean the same to every client. Each has errors of its own for the rest."""
    origin = _ORIGIN.match(url)
    return origin is not None and 0 < int(origin[1] or 1) < 65536


def declared_length(headers: Headers) -> int | None:
    length = header(headers, "content-length")
    return int(length) if length.isdecimal() and len(length) < 19 and not is_chunked(headers) else None


def is_chunked(headers: Headers) -> bool:
    return header(headers, "transfer-encoding").lower().endswith("chunked")


def only_listens(request: Request) -> bool:
    """MCP keeps such a stream open for its server's notices. It changes nothing, and has no outcome to wait for."""
    headers = request.headers
    is_stream = request.method == "GET" and "text/event-stream" in header(headers, "accept")
    return is_stream and bool(header(headers, "mcp-session-id") or header(headers, "mcp-protocol-version"))


def has_events(head: Head) -> bool:
    return "text/event-stream" in header(head.headers, "content-type")


def body_length(method: str, head: Head) -> int | None:
    """The size of a response's body, if its head tells."""
    return 0 if method == "HEAD" or head.status in (204, 304) else declared_length(head.headers)


def head_bytes(first_line: str, headers: Headers) -> bytes:
    return "\r\n".join([first_line, *map(": ".join, headers), "\r\n"]).encode("latin-1")


def parse_head(data: bytes) -> tuple[str, Headers]:
    """The first line and the headers of a request that a library has written, without the empty line."""
    first, *lines = data.decode("latin-1").split("\r\n")
    return first, tuple((name, value) for name, _, value in (line.partition(": ") for line in lines))


def decoded(raw: list[tuple[bytes, bytes]]) -> Headers:
    return tuple([(name.decode("latin-1"), value.decode("latin-1")) for name, value in raw])


def is_cut_for_size(part: Part) -> bool:
    return part.failure is not None and part.failure.kind == "too_large"


class Verbatim(bytes):
    """Bytes of a response that is not regular HTTP, as they came: head, chunk sizes and all."""


class Unfinished(bytes):
    """A piece of a chunk whose rest is in later parts."""

    missing: int


def reopened(before: bytes, rest: bytes) -> bytes:
    """The first verbatim bytes, for a parser that has not seen the chunk of the piece `before` them."""
    return Verbatim(b"%x\r\n%b" % (before.missing, rest)) if type(before) is Unfinished and rest else rest


def pieces_of(part: Part) -> list[bytes]:
    """A part's data in the pieces in which the server sent it."""
    data, end = part.data, len(part.data) if part.raw_from is None else part.raw_from
    spans = list(zip((0, *part.cuts), (*part.cuts, end), strict=True))
    pieces = [data[start:stop] for start, stop in spans if start < stop]
    if part.cuts and part.cuts[-1] > end:
        pieces[-1] = unfinished = Unfinished(pieces[-1])
        unfinished.missing = part.cuts[-1] - end
    return pieces if end == len(data) else [*pieces, Verbatim(data[end:])]


class Writer:
    """Turns a head and pieces back into the bytes of a response, for a client's own parser to read."""

    def __init__(self, method: str, head: Head) -> None:
        self.head = head_bytes(f"{head.version} {head.status} {head.reason}", head.headers) if head.version else b""
        self._is_chunked = bool(head.version) and is_chunked(head.headers) and body_length(method, head) != 0
        self._is_in_chunk = False

    def piece(self, data: bytes) -> bytes:
        if type(data) is Verbatim:
            self._is_chunked = False
        if not self._is_chunked:
            return data
        missing = data.missing if type(data) is Unfinished else 0
        size, self._is_in_chunk = b"" if self._is_in_chunk else b"%x\r\n" % (len(data) + missing), bool(missing)
        return b"%b%b%b" % (size, data, b"" if missing else b"\r\n")

    def end(self) -> bytes:
        return self.piece(b"")
