"""Providers bill a cached prompt prefix at a fraction, but only once one request with it has been read.

So of the guesses that share a long prefix, one goes ahead, and the others follow when it has its first answer. A prompt
has several prefixes, each twice as long as the last, since a new document may follow tools that are cached already.
"""

from __future__ import annotations

import asyncio
import time
import zlib
from collections import OrderedDict
from collections.abc import Hashable
from typing import NamedTuple

from lookahead.calls.scopes import host_of
from lookahead.core.messages import Request
from lookahead.dialects.caching import SHORTEST_PREFIX, asks_for_cache, prefixes_in
from lookahead.quota.congestion import Scope

_WARM_SECONDS = 300.0


class Prompt(NamedTuple):
    prefixes: tuple[int, ...] = ()  # The shortest first.
    is_cached: bool = False  # It asks for caching, or goes to what looks like a hosted API.


def prompt_of(request: Request, scope: Scope) -> Prompt:
    """Describe a model's request. A provider keeps one cache for each key and model, as `scope` names them."""
    cache = zlib.crc32(f"{host_of(request.url)} {scope.key}".encode(errors="replace"))
    prefixes = prefixes_in(request.body, cache)
    return Prompt(prefixes, bool(prefixes) and (request.url.startswith("https:") or asks_for_cache(request.body)))


class Prefixes:
    def __init__(self) -> None:
        self._warm: OrderedDict[int, float] = OrderedDict()  # When each was last used, oldest first.
        self._followers: dict[int, list[asyncio.Future[None]]] = {}  # For each prefix that has a leader.
        self._led: dict[Hashable, list[int]] = {}  # The same prefixes, by leader.

    def shared_tokens(self, prompt: Prompt) -> int:
        """Return how many of this prompt's tokens, at least, an earlier call has begun with too."""
        shared = sum(prefix in self._warm or prefix in self._followers for prefix in prompt.prefixes)
        return (SHORTEST_PREFIX << shared) // 2 // 4 if shared else 0

    def cold(self, prompt: Prompt) -> int:
        """Return how many of this prompt's prefixes the provider is not known to have read."""
        return sum(prefix not in self._warm for prefix in prompt.prefixes)

    def lead(self, call: Hashable, prompt: Prompt) -> None:
        """Make a call the leader of those of its prefixes that are new. Guesses with them wait for its `release`."""
        now = time.monotonic()
        while self._warm and next(iter(self._warm.values())) < now - _WARM_SECONDS:
            self._warm.popitem(last=False)
        for prefix in prompt.prefixes:
            if prefix in self._warm:
                self._warm[prefix] = now
                self._warm.move_to_end(prefix)
            elif prefix not in self._followers:
                self._followers[prefix] = []
                self._led.setdefault(call, []).append(prefix)

    def leads(self, call: Hashable) -> bool:
        return call in self._led

    def follow(self, prompt: Prompt) -> asyncio.Future[None] | None:
        """Return what a guess should wait for, if anything."""
        for prefix in prompt.prefixes if prompt.is_cached else ():
            if prefix in self._followers:
                self._followers[prefix].append(turn := asyncio.get_running_loop().create_future())
                return turn
        return None

    def release(self, call: Hashable, is_warm: bool) -> None:
        """Let the followers of a call go. Unless its prompt `is_warm`, the first of them becomes their leader."""
        for prefix in self._led.pop(call, ()):
            if is_warm:
                self._warm[prefix] = time.monotonic()
            for turn in self._followers.pop(prefix):
                if not turn.done():
                    turn.set_result(None)
