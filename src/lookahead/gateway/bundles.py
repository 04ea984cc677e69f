"""Scripts' folders, from the store to the runners that ask for them."""

from __future__ import annotations

import asyncio

from lookahead.core.channel import Channel
from lookahead.core.nodes import Bundle
from lookahead.store.postgres import PostgresStore

_KEEP_SECONDS = 10.0  # Runners keep their own copies, so this only has to cover a rush for one folder.
_LARGE = 1 << 20
_LARGE_AT_ONCE = 4


class Bundles:
    def __init__(self, store: PostgresStore) -> None:
        self._store = store
        self._recent: dict[str, asyncio.Task[bytes | None]] = {}
        self._large = asyncio.Semaphore(_LARGE_AT_ONCE)

    async def send(self, channel: Channel, hash_: str) -> None:
        if hash_ not in self._recent:
            self._recent[hash_] = self._store.primary.spawn(self._store.bundle(hash_))
            asyncio.get_running_loop().call_later(_KEEP_SECONDS, self._recent.pop, hash_, None)
        data = await asyncio.shield(self._recent[hash_])
        if data is None:
            self._recent.pop(hash_, None)
        if data is None or len(data) < _LARGE:
            return channel.send(Bundle(hash_, data))
        async with self._large:  # Each copy stays in memory until its runner has taken it.
            channel.send(Bundle(hash_, data))
            while not (await asyncio.wait([channel.closed], timeout=0.02))[0] and channel.backlog > _LARGE:
                pass
