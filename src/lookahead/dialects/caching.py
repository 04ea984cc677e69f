"""The prefixes of a prompt that a provider may have in its cache.

A provider reads the tools first, then the system prompt, then the conversation, in whatever order the body has them.
"""

from __future__ import annotations

import hashlib
import re

from lookahead.dialects import _fields

SHORTEST_PREFIX = 4096  # Bytes. That is about the 1,024 tokens at which caches begin.

_PARTS = (
    *("tools", "functions", "toolConfig"),
    *("system", "instructions", "systemInstruction", "system_instruction"),
    *("messages", "contents", "input", "prompt"),
)
_ASKS_FOR_CACHE = re.compile(rb'"(?:cache_control|cachePoint|prompt_cache_(?:key|options|retention))"\s*:')


def prefixes_in(body: bytes, cache: int) -> tuple[int, ...]:
    """Hash the first 4 KB of the prompt, its first 8 KB, and so on. `cache` tells whose cache they would be in."""
    fields = _fields(body) if len(body) > SHORTEST_PREFIX else None
    text = _text_of([fields[name] for name in _PARTS if name in fields]) if fields else ""
    hashes, start, end = [], 0, SHORTEST_PREFIX
    digest = hashlib.sha256(b"%d" % cache)  # The same in every process, since a gateway compares its runners' hashes.
    while end <= len(text):
        digest.update(text[start:end].encode(errors="replace"))
        hashes.append(int.from_bytes(digest.digest()[:7]))
        start, end = end, 2 * end
    return tuple(hashes)


def _text_of(value: object) -> str:
    """Write a value much as JSON would, but without escaping its strings, which takes most of the time."""
    pieces, todo = [], [value]
    while todo:
        if isinstance(each := todo.pop(), dict):
            todo += reversed([half for item in each.items() for half in item])
        elif isinstance(each, list):
            todo += reversed(each)
        else:
            pieces.append(str(each))
    return '", "'.join(pieces)


def asks_for_cache(body: bytes) -> bool:
    return _ASKS_FOR_CACHE.search(body) is not None
