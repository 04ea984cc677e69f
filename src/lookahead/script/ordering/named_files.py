"""Which files a request may name. Where that is unsure, it does."""

from __future__ import annotations

from functools import cache, lru_cache

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable

    from lookahead.core.messages import Request

_AS_WORDS = bytes(byte if bytes([byte]).isalnum() or byte in b"_." else 32 for byte in range(256))
_AS_PATHS = str.maketrans("&=\"'\\,:", " " * 7)
_MOST_READ, _MOST_PATHS = 4096, 48


def among(names: Iterable[bytes], request: Request) -> list[bytes]:
    """Return those of the names that the request may hold, however it escapes them: it has all their plain parts."""
    text = b" ".join([_target(request).encode(errors="replace"), request.body, b""]).translate(_AS_WORDS)

    @cache
    def words_with(ending: bytes) -> bytes:  # Many names share one, and the text may be long.
        return b"".join({word + b" " for word in text.split() if ending in word}) if ending in text else b""

    def has(part: bytes) -> bool:
        return part + b" " in (words := words_with(part[-4:])) or part + b"." in words

    return [name for name in names if all(map(has, reversed(_plain_parts(name))))]


@lru_cache(1 << 14)
def _plain_parts(name: bytes) -> list[bytes]:
    return name.translate(_AS_WORDS).split()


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
