"""The part of a backup that holds the objects of runs which are sealed in a bucket. With it, the file is all one needs.

It follows the dump. Each object is a MessagePack pair of its name and its bytes, and after the last comes the offset at
which the first begins.
"""

from __future__ import annotations

import asyncio
import os
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import partial
from io import FileIO
from itertools import islice
from typing import Any, BinaryIO

import msgpack
import psycopg

from lookahead.core.config import Config
from lookahead.core.errors import UsageError
from lookahead.store import holds, sealed
from lookahead.store.bucket import Bucket
from lookahead.store.cipher import Cipher
from lookahead.store.objects import Unavailable, put_and_check

_OBJECTS_AT_ONCE = 32
_READ_BYTES = 8 << 20
_OFFSET_BYTES = 8
_NAMED = f"""
    SELECT * FROM (
        SELECT id, object FROM lookahead.runs UNION ALL SELECT hash, object FROM lookahead.bundles
        UNION ALL SELECT run, object FROM lookahead.packs
    ) named WHERE starts_with(object, '{Bucket.place}_')
"""


class Copier:
    """Adds objects to a dump, and goes on without those that the bucket does not give."""

    def __init__(self, config: Config) -> None:
        self._config, self._cipher = config, Cipher(*config.data_keys("records"))
        self._is_down = False
        self.lacking: set[str] = set()  # The runs and folders of which something has been left out.
        self.trouble = ""  # The last reason for that.

    async def append(self, named: Iterator[tuple[str, str]], file: FileIO) -> bool:
        """Copy what is `named`: the id of a run or folder, and a prefix or one object. Return whether anything was."""
        start = file.seek(0, os.SEEK_END)
        if not (page := list(islice(named, _OBJECTS_AT_ONCE))):
            return False
        with open(file.fileno(), "wb", closefd=False) as buffered:
            copy = partial(self._copy, _bucket(self._config, "the store"), buffered)
            while page:
                listed = iter(await copy({name + sealed.HEAD * name.endswith("/"): run for run, name in page}))
                while some := dict(islice(listed, _OBJECTS_AT_ONCE)):
                    await copy(some)
                page = list(islice(named, _OBJECTS_AT_ONCE))
            buffered.write(start.to_bytes(_OFFSET_BYTES))
        return True

    async def _copy(self, bucket: Bucket, file: BinaryIO, owners: Mapping[str, str]) -> list[tuple[str, str]]:
        """Copy objects, which are given by name with their runs. Return the name and run of each that they list."""
        found: dict[str, bytes] = {}
        try:
            found = {} if self._is_down else await bucket.get(list(owners))
        except Unavailable as error:
            self._is_down, self.trouble = True, str(error)
        listed = []
        for name, run in owners.items():
            stored = found.get(name, b"")
            if contents := await asyncio.to_thread(sealed.decode, self._cipher, run, name, stored):
                listed += [(other, run) for other in contents.others(name.removesuffix(sealed.HEAD))]
            if contents or self._cipher.open_object(run, name, stored):  # The latter is a pack.
                file.write(msgpack.packb((name, stored)))
                continue
            self.lacking.add(run)
            if not self._is_down:
                self.trouble = f"the bucket has lost or changed the object {name}: put it back, or delete {run}"
        return listed


def survey(config: Config, store: psycopg.Connection[Any]) -> Copier:
    """Read every object in the bucket that a store names, to find what is `lacking`."""
    copier, named = Copier(config), store.execute(_NAMED).fetchall()
    try:
        with FileIO(os.devnull, "w") as nowhere:
            asyncio.run(copier.append(iter(named), nowhere))
    except UsageError as error:
        copier.lacking, copier.trouble = {owner for owner, _ in named}, str(error)
    return copier


async def hold_volumes(config: Config, conninfo: str) -> None:
    """Keep other stores from deleting anything that is in the bucket, since the restored one may name it."""
    if config.object_store:
        try:
            with psycopg.connect(conninfo) as store:
                [(identity,)] = store.execute(holds.IDENTITY)
        except psycopg.OperationalError as error:
            raise UsageError(f"the store failed during the restore, so try again: {error}") from None
        with suppress(Unavailable):  # The gateways do the same, once the bucket is back.
            bucket = Bucket(config.object_store)
            volumes = await bucket.volumes()
            await holds.declare(bucket, identity, volumes, volumes, config.keep_runs_seconds)


def are_in(file: FileIO, end: int) -> bool:
    """Tell whether the part of a file before `end` closes with objects. A dump closes with no offset into itself."""
    return end > _OFFSET_BYTES and 0 < _start(file, end - _OFFSET_BYTES) < end


def _start(file: FileIO, end: int) -> int:
    return int.from_bytes(os.pread(file.fileno(), _OFFSET_BYTES, end))


async def put_back(config: Config, file: FileIO, end: int) -> None:
    """Write a backup's objects to the bucket, and read them back. This part of the file stops at the offset `end`."""
    bucket, end = _bucket(config, "the backup"), end - _OFFSET_BYTES
    pairs = msgpack.Unpacker(max_buffer_size=0)
    for offset in range(_start(file, end), end, _READ_BYTES):
        pairs.feed(os.pread(file.fileno(), min(_READ_BYTES, end - offset), offset))
        await put_and_check(bucket, dict(pairs))


async def check_unused(config: Config) -> None:
    """Raise `UsageError` if the bucket has sealed runs. A trial restore should have a prefix of its own."""
    if config.object_store and await Bucket(config.object_store).has_objects():
        raise UsageError(
            "the bucket has sealed runs, which the restored store would take over and in time delete. If their cluster "
            f"still exists, restore a backup under another [object_store] prefix in {config.path}. "
            "If it is gone, add --replace"
        )


def _bucket(config: Config, holder: str) -> Bucket:
    if config.object_store is None:
        raise UsageError(f"{holder} has runs that are sealed in a bucket: add an [object_store] to {config.path}")
    return Bucket(config.object_store)
