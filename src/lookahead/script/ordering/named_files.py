"""Which files a request may name. Where that is unsure, it does."""

from __future__ import annotations

from _bisect import bisect_left
from functools import lru_cache

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable

    from lookahead.core.messages import Request

_AS_WORDS = bytes(byte if bytes([byte]).isalnum() or byte in b"_." else 32 for byte in range(256))
_AS_PATHS = str.maketrans("&=\"'\\,:", " " * 7)
_MOST_READ, _MOST_PATHS, _MOST_DOTS = 4096, 48, 8


def among(names: Iterable[bytes], request: Request) -> list[bytes]:
    """Return those of the names that the request may hold, however it escapes them: it has all their plain parts."""
    text = b" ".join([_target(request).encode(errors="replace"), request.body]).translate(_AS_WORDS)
    # A part must end a word, or come before one of its dots. Backwards, it begins one of these.
    words = set(text[::-1].split())
    for word in [word for word in words if b"." in word]:
        pieces = word.split(b".")
        words.update(b".".join(pieces[at : at + _MOST_DOTS]) for at in range(1, len(pieces)))
    ordered = [*sorted(words), b"~"]

    def has(part: bytes) -> bool:
        return ordered[bisect_left(ordered, part)].startswith(part)

    return [name for name in names if all(map(has, _plain_parts(name)))]


@lru_cache(1 << 14)
def _plain_parts(name: bytes) -> list[bytes]:
    """Return each backwards."""
    return [b".".join(part.split(b".")[:_MOST_DOTS]) for part in name[::-1].translate(_AS_WORDS).split()]


def whole_paths(paths: set[bytes], body: bytes) -> set[bytes]:
    """Return those of the absolute paths that a body holds. It is searched once for each folder at their top."""
    found, sizes = set(), {len(path) for path in paths}
    for top in {path[: path.find(b"/", 1) + 1] or path for path in paths}:
        at = -1
        while (at := body.find(top, at + 1)) >= 0:
            found |= paths.intersection(body[at : at + size] for size in sizes)
    return found


def paths_in(request: Request) -> list[str]:
    """Return the first texts in the request that could be paths."""
    import json
    import re
    from urllib.parse import parse_qsl, unquote

    (path, _, query), body = _target(request).partition("?"), request.body[:_MOST_READ].decode(errors="replace")
    steps = unquote(path).split("/")
    texts = ["/".join(steps[first:]) for first in range(len(steps))]
    texts += [value for _, value in parse_qsl(f"{query}&{body}")]
    texts += map(json.loads, re.findall(r'"(?:[^"\\\0-\x1f]|\\["\\/bfnrt]|\\u[0-9a-fA-F]{4})*"', body))
    texts += unquote(f"{query} {body}").translate(_AS_PATHS).split()
    return [text for text in dict.fromkeys(texts) if "." in text or "/" in text][:_MOST_PATHS]


def _target(request: Request) -> str:
    return request.url.partition("://")[2].partition("/")[2]
