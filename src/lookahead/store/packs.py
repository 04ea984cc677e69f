"""Keeps the large data of a run in the object store: the packs of its folder, and most pieces of large kept files.

A run has a *stash* in each object store that it uses: a prefix, which is noted before anything is written below it.
A pack counts once a row of `packs` names its object. Deleting the run hands its stashes to `store.sweeper`, along with
whatever a crash has left in them. Packs are encrypted objects from the start, so sealing a run does not move them.
"""

from __future__ import annotations

import asyncio
import logging
import os
import time

from lookahead.core.api import Refused
from lookahead.core.waiting import wait_for
from lookahead.store.objects import Objects, TableObjects, Unavailable, holder_of, put_and_check
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane
from lookahead.store.sealer import volume_seconds

log = logging.getLogger(__name__)

_BUCKET_SECONDS = 10.0  # After these, a pack goes to PostgreSQL instead,
_AVOID_SECONDS = 30.0  # as do all others for so long.
_REMEMBER_SECONDS = 2.0
_FIND = """
    SELECT packs.object FROM packs JOIN runs ON id = run
    WHERE run = %(run)s AND key = %(key)s AND base < coalesce(%(attempt)s, base + 1)
"""
_SMALL_SLICES = 2000  # About 8 MB. A run may save this much even when the disks are nearly full.
_MUST_WAIT = f"""
    SELECT 1 FROM version
    WHERE short_of_room_until > now() AND (SELECT sum(slices) FROM packs WHERE run = %s) >= {_SMALL_SLICES}
"""
_WARNING_SECONDS = 60.0


class NoRoom(Exception):
    """The rest of the store's disks is kept for runs' records. The pack can be sent again later."""


class NoPack(Refused):
    """The run has no such pack, or has been deleted."""


class Packs:
    def __init__(self, store: PostgresStore, keep_seconds: float) -> None:
        self._cipher, self._bucket, self._period = store.cipher, store.bucket, volume_seconds(keep_seconds)
        self.lane = Lane(store.primary, pool=store.primary.for_runs)  # One connection, and none of those for saves.
        self._table = TableObjects(self.lane)
        self._avoids_bucket_until = 0.0
        self._warned_of: set[str] = set()  # The runs that have lately been said to wait for room.
        self._stashes: dict[tuple[str, int, str], str | None] = {}

    async def put(self, run: str, attempt: int, key: str, data: bytes) -> None:
        """Save a pack for good. It goes to PostgreSQL if the bucket fails, so that an outage there stops no run.

        Raises `NoRoom` if PostgreSQL's disks are nearly full, and the run has saved much there already.
        """
        if self._bucket and time.monotonic() >= self._avoids_bucket_until:
            try:
                return await self._put(self._bucket, run, attempt, key, data)
            except (Unavailable, TimeoutError) as error:
                log.warning("runs' folders are saved in PostgreSQL for now: %s", str(error) or "the bucket is slow")
                self._avoids_bucket_until = time.monotonic() + _AVOID_SECONDS
        await self._check_room(run)
        await self._put(self._table, run, attempt, key, data)

    async def is_short_of_room(self) -> bool:
        return bool(await self.lane.run("SELECT 1 FROM version WHERE short_of_room_until > now()", barrier=False))

    async def _check_room(self, run: str) -> None:
        if not await self.lane.run(_MUST_WAIT, [run], barrier=False):
            return
        if run not in self._warned_of:
            self._warned_of.add(run)
            asyncio.get_running_loop().call_later(_WARNING_SECONDS, self._warned_of.discard, run)
            log.warning(
                "run %s waits to save its large files, since a disk of the store is nearly full: "
                "delete runs, enlarge the disk, or give the cluster a bucket that works",
                run,
            )
        raise NoRoom

    async def get(self, run: str, key: str, attempt: int | None = None) -> bytes:
        """Return a pack. An `attempt` at a deleted run gets none of a later run with the same id.

        Raises `Unavailable` if it may be had later, and otherwise another kind of `Refused`.
        """
        values, found = {"run": run, "key": key, "attempt": attempt}, []
        for is_last in False, True:
            if found := await self.lane.run(_FIND, values, barrier=is_last):
                [(name,)] = found
                stored = await holder_of(name, [self._table, *filter(None, [self._bucket])]).get([name])
                if (data := self._cipher.open_object(run, name, stored.get(name, b""))) is not None:
                    return data
            await self.lane.run("SELECT has_packs(%s, %s)", [run, key])  # Waits for another primary, if it is the disk.
        if found:
            raise Refused(f"the object {found[0][0]} of {run} is missing or damaged, or is of another secret")
        raise NoPack(f"the store no longer has the files of run {run}")

    async def _stash(self, run: str, attempt: int, place: str) -> str | None:
        """Return the prefix of a run's stash. It is remembered for a moment, which spares most packs a commit."""
        if prefix := self._stashes.get(asked := (run, attempt, place)):
            return prefix
        [(prefix,)] = await self.lane.run("SELECT stash_for(%s, %s, %s, %s)", [*asked, self._period], barrier=False)
        self._stashes[asked] = prefix
        asyncio.get_running_loop().call_later(_REMEMBER_SECONDS, self._stashes.pop, asked, None)
        return self._stashes[asked]

    async def _put(self, objects: Objects, run: str, attempt: int, key: str, data: bytes) -> None:
        if prefix := await self._stash(run, attempt, objects.place):
            name = f"{prefix}{key}-{os.urandom(6).hex()}"  # Two gateways may be saving one pack.
            stored = {name: self._cipher.close_object(run, name, data)}
            if objects is self._table:
                await objects.put(stored)
            else:
                await wait_for(put_and_check(objects, stored), _BUCKET_SECONDS)
            added = await self.lane.run("SELECT add_pack(%s, %s, %s, %s)", [run, key, prefix, name], barrier=False)
            if added == [(True,)]:
                return
        raise NoPack(f"run {run} has been deleted")
