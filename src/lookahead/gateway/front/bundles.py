"""Scripts' folders on their way to runners, and the files that runs made on their way back.

Both may hold secrets, such as a `.env` file. So they are sealed in the store, under keys that no runner is
given. Only a runner that calls with the cluster's secret, as those of 0.3.0 do, opens and seals them itself.
"""

from __future__ import annotations

import asyncio
import logging
import math
from collections.abc import AsyncGenerator, Collection

from lookahead.core import bundle, kept
from lookahead.core.api import Refused
from lookahead.core.channel import Channel
from lookahead.core.messages import Output
from lookahead.core.nodes import Bundle, FilePiece, FilePieceKept
from lookahead.core.sealing import Seal
from lookahead.gateway.front.packs import MOST_HELD
from lookahead.store.files import Files
from lookahead.store.objects import Unavailable
from lookahead.store.packs import NoRoom, Packs
from lookahead.store.parts import Parts
from lookahead.store.postgres import PostgresStore

log = logging.getLogger(__name__)

_KEEP_SECONDS = 10.0  # Runners keep their own copies, so this only has to cover a rush for one folder.
_MOST_RECENT = 16  # Past these, a large one is not kept.
_RETRY_SECONDS = 1.0
_LARGE = 1 << 20
_LARGE_AT_ONCE = 4
_UPLOADS_AT_ONCE = 4  # Each is unpacked in memory to be checked.


class Bundles:
    def __init__(self, store: PostgresStore, *keys: bytes, keep_seconds: float = math.inf) -> None:
        self.packs = Packs(store, keep_seconds)
        self._store, self._files, self._seal = store, Files(store.primary, store.sealed, self.packs), Seal(*keys)
        self.parts = Parts(store.primary)
        self._recent: dict[str, asyncio.Task[bytes | None]] = {}
        self._keeping: set[FilePieceKept] = set()
        self._large = asyncio.Semaphore(_LARGE_AT_ONCE)
        self._uploading = asyncio.Semaphore(_UPLOADS_AT_ONCE)

    async def put(self, hash_: str, data: bytes, team: str = "") -> list[str]:
        """Save a bundle, or else return the parts of it that the team has yet to upload."""
        async with self._uploading:
            _, parts = await asyncio.to_thread(bundle.read_with_parts, data, hash_)
            sealed = await asyncio.to_thread(self._seal.close, hash_, data)
        if (parts or len(data) >= _LARGE) and await self.packs.is_short_of_room():
            raise Refused(
                "a disk of the store is nearly full, so it takes no new folder of over 1 MB for now: "
                "ship less, or have an operator delete runs, enlarge the disk or add a bucket"
            )
        if parts:
            return await self.parts.put_head(hash_, sealed, parts, team)
        await self._store.put_bundle(hash_, sealed)
        return []

    async def seal_old(self) -> None:
        for hash_ in await self._store.bundles_in_clear():
            if data := await self.get(hash_):
                await self._store.replace_bundle(hash_, await asyncio.to_thread(self._seal.close, hash_, data))

    async def get(self, hash_: str) -> bytes | None:
        stored = await self._store.bundle(hash_)
        return stored and await asyncio.to_thread(self._seal.open_bundle, hash_, stored)

    async def send(self, channel: Channel, hash_: str, allowed: Collection[str]) -> None:
        """Answer a runner's `Fetch` for one of the folders that it is `allowed`, or for a part of one."""
        if hash_ not in allowed and not await self.parts.belongs(hash_, *allowed):
            return channel.send(Bundle(hash_, None))
        try:
            data = await self._read_when_possible(channel, hash_)
            if data and channel.mark:
                data = await asyncio.to_thread(self._seal.open_bundle, hash_, data)
        except (Refused, bundle.BadBundle) as error:  # A runner asks once, and must get some answer.
            log.warning("a folder cannot be sent to a runner: %s", error)
            data = None
        if data is None or (len(data) >= _LARGE and len(self._recent) > _MOST_RECENT):
            self._recent.pop(hash_, None)
        if data is None or len(data) < _LARGE:
            return channel.send(Bundle(hash_, data))
        async with self._large:  # Each copy stays in memory until its runner has taken it.
            channel.send(Bundle(hash_, data))
            while not (await asyncio.wait([channel.closed], timeout=0.02))[0] and channel.backlog > _LARGE:
                pass

    async def _read_when_possible(self, channel: Channel, hash_: str) -> bytes | None:
        """A run that is half done must not fail because the bucket is down, so this waits for as long as its runner."""
        while not channel.closed.done():
            if hash_ not in self._recent:
                self._recent[hash_] = self._store.primary.spawn(self._store.bundle(hash_))
                asyncio.get_running_loop().call_later(_KEEP_SECONDS, self._recent.pop, hash_, None)
            try:
                return await asyncio.shield(self._recent[hash_])
            except Unavailable as error:
                self._recent.pop(hash_, None)
                self._store.primary.complain(f"a run waits for its folder: {error}")
                await asyncio.sleep(_RETRY_SECONDS)
        return None

    async def keep(self, channel: Channel, piece: FilePiece) -> None:
        """A runner sends a piece again and again while the store is down, and only one copy is held."""
        if (receipt := FilePieceKept(*piece[:3])) in self._keeping or len(self._keeping) >= MOST_HELD:
            return
        self._keeping.add(receipt)
        try:
            data = self._seal.close(kept.piece_name(*receipt), piece.data) if channel.mark else piece.data
            await self._files.put(piece.run, piece.attempt, piece.number, data)
        except NoRoom:
            return
        finally:
            self._keeping.discard(receipt)
        channel.send(receipt)

    async def pieces(self, run: str, attempt: int, numbers: range) -> AsyncGenerator[bytes, None]:
        for number in numbers:
            sealed = await self._files.get(run, attempt, number)
            if sealed is None:
                raise Refused(f"the store no longer has the files of run {run}")
            if (piece := self._seal.open(kept.piece_name(run, attempt, number), sealed)) is None:
                raise Refused(f"the files of run {run} were encrypted under another secret: restore that secret")
            yield piece

    async def overflow(self, run: str, overflow: kept.Overflow, offset: int) -> AsyncGenerator[Output, None]:
        """Yield the standard output that the run's record had no room for, from this offset on."""
        for number in overflow.pieces_from(offset):
            (piece,) = [piece async for piece in self.pieces(run, overflow.attempt, range(number, number + 1))]
            at, data = await asyncio.to_thread(overflow.unpack, number, piece)
            yield Output(1, max(at, offset), data[max(0, offset - at) :])
