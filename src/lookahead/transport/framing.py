"""The rules of HTTP/1.1 messages that both ends need. No I/O."""

from __future__ import annotations

import re

from lookahead.core.messages import MAX_RESULT, Failure, Head, Headers, Part

MAX_UPLOAD = 32 << 20
"""A larger request body is left to the script's own transport."""
PART_SIZE = 1 << 20
TOO_LARGE = Failure(
    "too_large",
    f"the response is over lookahead's limit of {MAX_RESULT >> 20} MiB for one result: "
    "ask for it in ranges or pages, or fetch it with a subprocess inside a @tool",
)

_NAME = re.compile(r"[-!#$%&'*+.^_`|~0-9a-zA-Z]+")
_BAD_VALUE = re.compile(r"[\x00\r\n\v\f]|^[ \t]|[ \t]\Z")


def header(headers: Headers, name: str) -> str:
    """The first value of a header, whose name is given in lower case, or ""."""
    for found, value in headers:
        if found.lower() == name:
            return value
    return ""


def is_well_formed(headers: Headers) -> bool:
    return all(_NAME.fullmatch(name) and not _BAD_VALUE.search(value) for name, value in headers)


def declared_length(headers: Headers) -> int | None:
    length = header(headers, "content-length")
    return int(length) if length.isdecimal() and not is_chunked(headers) else None


def is_chunked(headers: Headers) -> bool:
    return header(headers, "transfer-encoding").lower().endswith("chunked")


def body_length(method: str, head: Head) -> int | None:
    """The size of a response's body, if its head tells."""
    return 0 if method == "HEAD" or head.status in (204, 304) else declared_length(head.headers)


def head_bytes(first_line: str, headers: Headers) -> bytes:
    return "\r\n".join([first_line, *map(": ".join, headers), "\r\n"]).encode("latin-1")


def parse_head(data: bytes) -> tuple[str, Headers]:
    """The first line and the headers of a request that a library has written."""
    first, *lines = data.decode("latin-1").split("\r\n")[:-2]
    return first, tuple((name, value) for name, _, value in (line.partition(": ") for line in lines))


def status_bytes(head: Head) -> bytes:
    return head_bytes(f"{head.version} {head.status} {head.reason}", head.headers)


def chunk(data: bytes) -> bytes:
    """One chunk of a chunked body. An empty one ends it."""
    return b"%x\r\n%b\r\n" % (len(data), data)


def decoded(raw: list[tuple[bytes, bytes]]) -> Headers:
    return tuple([(name.decode("latin-1"), value.decode("latin-1")) for name, value in raw])


def chunks_of(part: Part) -> list[bytes]:
    """A part's data in the pieces in which the server sent it."""
    starts = (0, *part.cuts)
    return [
        part.data[start:end] for start, end in zip(starts, (*part.cuts, len(part.data)), strict=True) if start < end
    ]
