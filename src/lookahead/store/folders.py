"""Moves the shipped folders that only sealed runs use to the bucket, and back when something new needs one.

A folder goes in the steps and the format of a sealed run, under its hash in place of an id. The store accepts no new
run or batch whose folder is in the bucket, so an outage there stops none. A client then uploads the folder again.
"""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import nullcontext, suppress
from typing import TypeVar

from lookahead.core.api import NoBundle, Refused
from lookahead.core.sealing import Seal
from lookahead.core.waiting import wait_for
from lookahead.store import sealed
from lookahead.store.base import Row
from lookahead.store.objects import Objects, Unavailable, put_and_check
from lookahead.store.parts import Parts
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane
from lookahead.store.sealer import NEW_PREFIX, PATIENCE, volume_seconds

T = TypeVar("T")

_SECTION_BYTES = 2 << 20
_RETURN_SECONDS = 3.0
_TAKE = f"""
    INSERT INTO loose_objects (prefix, run, volume, due) SELECT {NEW_PREFIX}, hash, chosen, {PATIENCE}
    FROM (
        SELECT hash, now() AS moved FROM bundles
        WHERE object IS NULL AND added < now() - make_interval(secs => %s) AND is_idle(hash)
            AND NOT EXISTS (SELECT FROM loose_objects l WHERE run = hash COLLATE "C" AND l.volume IS NOT NULL)
        ORDER BY added LIMIT 1
    ) idle, volume_for(%s, moved, %s) chosen
    ON CONFLICT DO NOTHING RETURNING run, prefix
"""


async def move_idle(store: PostgresStore, lane: Lane, seal: Seal, after_seconds: float, keep_seconds: float) -> None:
    """Move each idle folder that came at least `after_seconds` ago, if there is a bucket.

    One that `seal` cannot open stays, since a gateway with another secret must not lock it under that one.
    """
    if store.bucket is None:
        return
    values = min(after_seconds, 1e10), store.bucket.place, volume_seconds(keep_seconds)
    while taken := await lane.run(_TAKE, values):
        [(folder, prefix)] = taken
        try:
            if (data := await store.bundle(folder)) and await asyncio.to_thread(seal.open, folder, data):
                await _write(store, store.bucket, folder, prefix, data)
                await lane.run("SELECT seal_folder(%s, %s)", [folder, prefix])
        except Unavailable:
            await lane.run("SELECT discard(%s, %s)", [prefix, folder])
            raise


async def _write(store: PostgresStore, bucket: Objects, folder: str, prefix: str, data: bytes) -> None:
    rows = [Row(sealed.BYTES, "", at, data[at : at + _SECTION_BYTES]) for at in range(0, len(data), _SECTION_BYTES)]
    objects = {sealed.section_name(prefix, number): sealed.Contents([row]) for number, row in enumerate(rows[:-1])}
    objects[prefix + sealed.HEAD] = sealed.Contents(rows[-1:], [(row[:2], row[:2]) for row in rows[:-1]])
    for name, contents in objects.items():
        stored = await asyncio.to_thread(sealed.encode, store.cipher, folder, name, contents)
        await put_and_check(bucket, {name: stored})


async def with_folder(
    store: PostgresStore, folder: str, make: Callable[[], Awaitable[T]], can_upload: bool = True
) -> T:
    """Call `make`, which makes a run or a batch. If its folder turns out to be in the bucket, fetch that and repeat.

    A client that `can_upload` the folder is soon told to do so. For any other, the bucket has the only copy.
    """
    try:
        return await make()
    except NoBundle:
        is_back = False
        with suppress(Refused, TimeoutError) if can_upload else nullcontext():
            is_back = await wait_for(_bring_back(store, folder), _RETURN_SECONDS if can_upload else None)
        if not is_back:
            raise
    return await make()


async def _bring_back(store: PostgresStore, folder: str) -> bool:
    """Its parts come first, and it counts only with them. It may be deleted meanwhile."""
    parts = await (ties := Parts(store.primary)).of(folder)
    for part in parts:
        if data := await store.bundle(part):
            await store.put_bundle(part, data)
    head = await store.bundle(folder)
    return head is not None and not await ties.put_head(folder, head, parts)
