"""The id under which a provider has stored an answer, and the request that deletes it. No I/O."""

from __future__ import annotations

import contextlib
import hashlib
import re
from collections.abc import Callable, Iterable
from urllib.parse import parse_qsl

from lookahead.core.callers import team_of
from lookahead.core.identity import digest
from lookahead.core.messages import Head, Part, Request
from lookahead.dialects.reader import decoder
from lookahead.transport import framing
from lookahead.transport.digests import account_of, other_credentials

TIMEOUT = 5.0
_TOKEN = re.compile(rb'"((?:[^"\\]|\\.)*+)(?:"(\s*:)?|\\?\Z)|[{}]', re.DOTALL)
_ID = re.compile(rb'\s*"(\w[\w=:.~+-]{0,500})"')
_HOLDERS = [b""], [b"", b"response"], [b"", b"interaction"]  # The answer is the document, or this field of an event.
_CACHED = re.compile(r"cache(-status)?: (.*[ ,])?(hit|miss)$|cache-key: ", re.IGNORECASE)
_MOST_READ = 1 << 20
_BODY_HEADERS = frozenset({"content-length", "content-type", "content-encoding", "transfer-encoding", "expect"})


class IdFinder:
    """Give it each part of a response in turn."""

    def __init__(self) -> None:
        self.id = ""
        self._decode: Callable[[bytes], bytes] | None = None
        self._text: bytes | None = None  # None unless the id is being looked for.

    def read(self, part: Part) -> None:
        if part.head and part.head.status < 300 and not _is_cached(part.head):
            self._text = b""
            self._decode = decoder(framing.header(part.head.headers, "content-encoding").lower())
        if self._text is None:
            return
        with contextlib.suppress(Exception):  # Each decoder has errors of its own.
            self._text += self._decode(part.data) if self._decode else part.data
        self.id = _own_id(self._text)
        if self.id or part.last or len(self._text) > _MOST_READ:
            self._text = None


def id_in(parts: Iterable[Part]) -> str:
    finder = IdFinder()
    for part in parts:
        finder.read(part)
    return finder.id


def _is_cached(head: Head) -> bool:
    """Whether a cache says that it holds the answer. Other calls may then have the same id, so it is not deleted."""
    return any(_CACHED.search(f"{name}: {value}") for name, value in head.headers)


def _own_id(text: bytes) -> str:
    """Return the answer's id, and never one that it only mentions, as in its metadata. The text may stop anywhere."""
    holders, name = list[bytes](), b""
    for token in _TOKEN.finditer(text):
        if token[0] == b"{":
            holders.append(name if holders else b"")
        elif token[0] == b"}":
            name = holders.pop() if holders else b""
        elif token[2]:
            name = token[1]
            if name == b"id" and holders in _HOLDERS and (found := _ID.match(text, token.end())):
                return found[1].decode()
    return ""


def creditor_of(run: str, request: Request) -> str:
    """Name those who can delete this request's answer: its team's requests to that route with these credentials."""
    route, _, query = request.url.partition("?")
    keys = [value for name, value in parse_qsl(query) if name.lower() in ("key", "token")]
    names = team_of(run), route, account_of(request), *other_credentials(request), *keys
    return digest(*(name.encode(errors="replace") for name in names))


def debt_name(run: str, born: int, key: str, stored_id: str) -> str:
    """Name a ledger's entry, such that a session and a gateway that finishes its work choose the same."""
    return hashlib.sha256(ascii((run, born, key, stored_id)).encode()).hexdigest()[:32]


def deletion_of(stored_id: str, request: Request) -> Request:
    """Return the request that deletes an answer to one like `request`."""
    route, mark, query = request.url.partition("?")
    query = "&".join(term for term in query.split("&") if term != "alt=sse")
    return request._replace(
        method="DELETE",
        url=f"{route.rstrip('/')}/{stored_id}{mark * bool(query)}{query}",
        headers=tuple(pair for pair in request.headers if pair[0].lower() not in _BODY_HEADERS),
        body=b"",
        connect_timeout=TIMEOUT,
        read_timeout=TIMEOUT,
        client="",
        is_paced=False,
    )
