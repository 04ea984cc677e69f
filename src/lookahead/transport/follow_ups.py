"""Which requests that name a `previous_response_id` may start early.

The Responses API keeps each response as it was made, and a conversation may fork at any of them, so a follow-up changes
nothing. It is a plain model call if this run made its parent by a plain model call too: then no request in the chain
has a hosted tool, and nobody else knows of the parent. Any other follow-up stays a side effect.
"""

from __future__ import annotations

import re

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable

    from lookahead.core.messages import Part, Request

_PARENT = re.compile(rb'"previous_response_id"\s*:\s*"([^"\\]+)"')
_ID = re.compile(rb'"id"\s*:\s*"([^"\\]+)"')
_MOST_PARTS = 4  # A stream's first event has the id.

_parents: set[bytes] = set()


def is_responses_route(request: Request) -> bool:
    return request.method == "POST" and request.url.partition("?")[0].endswith("/responses")


def parent_of(request: Request) -> bytes | None:
    found = _PARENT.findall(request.body) if is_responses_route(request) else ()
    return found[0] if len(found) == 1 else None


def is_own(request: Request) -> bool:
    """Whether this follows up a response that this run has made by a request with no side effect."""
    return bool(_parents) and parent_of(request) in _parents


def note(parts: Iterable[Part]) -> bool:
    """Take the start of the answer to such a request. Returns whether there is any use in showing more of it."""
    from lookahead.dialects.reader import decoder
    from lookahead.transport.framing import header

    first, *more = parts
    if not first.head or first.head.status != 200 or len(more) >= _MOST_PARTS:
        return False
    data = b"".join(part.data for part in (first, *more))
    try:
        decode = decoder(header(first.head.headers, "content-encoding").lower())
        found = _ID.search(decode(data) if decode else data)
    except Exception:  # Each decoder has errors of its own.
        return False
    if found:
        _parents.add(found[1])
    return not found


def forget(request: Request) -> None:
    """A side effect, such as a DELETE, has named one of them. Any that follows it may have been changed too."""
    if _parents and not _parents.isdisjoint(request.url.partition("?")[0].encode(errors="replace").split(b"/")):
        _parents.clear()
