"""Providers bill a cached prompt prefix at a fraction, but only once one request with it has been read.

So of the guesses that share a long prefix, one goes ahead, and the others follow when it has its first answer.
"""

from __future__ import annotations

import asyncio
import re
import time
from collections import OrderedDict

from lookahead.core.messages import Request

_PREFIX_BYTES = 4096  # About the 1,024 tokens at which caches begin.
_WARM_SECONDS = 300.0
_PROMPT = re.compile(rb'"(?:messages|system|instructions|contents)"\s*:')
_ASKS_FOR_CACHE = re.compile(rb'"(?:cache_control|prompt_cache_key)"\s*:')


def prefix_of(request: Request | None) -> int | None:
    """None unless this is a long prompt that asks for caching, or goes to what looks like a hosted API."""
    if request is None or len(request.body) <= _PREFIX_BYTES or not _PROMPT.search(request.body):
        return None
    if request.url.startswith("https:") or _ASKS_FOR_CACHE.search(request.body):
        return hash((request.url, request.body[:_PREFIX_BYTES]))
    return None


class Prefixes:
    def __init__(self) -> None:
        self._warm: OrderedDict[int, float] = OrderedDict()  # When each was last used, oldest first.
        self._followers: dict[int, list[asyncio.Future[None]]] = {}  # For each prefix that has a leader.

    def lead(self, prefix: int) -> bool:
        """Note a call with this prefix. If this returns true, others wait for its `release`."""
        now = time.monotonic()
        while self._warm and next(iter(self._warm.values())) < now - _WARM_SECONDS:
            self._warm.popitem(last=False)
        if prefix in self._warm:
            self._warm[prefix] = now
            self._warm.move_to_end(prefix)
        elif prefix not in self._followers:
            self._followers[prefix] = []
            return True
        return False

    def follow(self, prefix: int) -> asyncio.Future[None] | None:
        """What a guess should wait for, if anything."""
        if prefix not in self._followers:
            return None
        self._followers[prefix].append(turn := asyncio.get_running_loop().create_future())
        return turn

    def release(self, prefix: int, warm: bool) -> None:
        if warm:
            self._warm[prefix] = time.monotonic()
        for turn in self._followers.pop(prefix):
            if not turn.done():
                turn.set_result(None)
