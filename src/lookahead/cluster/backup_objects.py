"""The part of a backup that holds the objects of runs which are sealed in a bucket. With it, the file is all one needs.

It follows the dump. Each object is a MessagePack pair of its name and its bytes, and after the last comes the offset at
which the first begins.
"""

from __future__ import annotations

import asyncio
import os
from collections.abc import Iterator, Mapping
from io import FileIO
from itertools import islice

import msgpack

from lookahead.core.config import Config
from lookahead.core.errors import UsageError
from lookahead.store import sealed
from lookahead.store.bucket import Bucket
from lookahead.store.cipher import Cipher
from lookahead.store.objects import put_and_check

_OBJECTS_AT_ONCE = 32
_READ_BYTES = 8 << 20
_OFFSET_BYTES = 8


async def append(config: Config, runs: Iterator[tuple[str, str]], file: FileIO) -> bool:
    """Add to a dump the objects of these runs or folders, given by id and prefix. Returns whether there were any."""
    start, cipher = file.seek(0, os.SEEK_END), Cipher(*config.data_keys("records"))
    if not (page := list(islice(runs, _OBJECTS_AT_ONCE))):
        return False
    bucket = _bucket(config, "the store")
    with open(file.fileno(), "wb", closefd=False) as buffered:

        async def copy(owners: Mapping[str, str]) -> list[sealed.Contents]:
            """Copy objects, which are given by name with their runs, and return what each one holds."""
            found, proved = await bucket.get(list(owners)), []
            for name, run in owners.items():
                if not (contents := await asyncio.to_thread(sealed.decode, cipher, run, name, found.get(name, b""))):
                    raise UsageError(
                        f"the bucket has lost or changed the object {name} of {run}: "
                        "put it back or delete the runs that need it, and back up again"
                    )
                buffered.write(msgpack.packb((name, found[name])))
                proved.append(contents)
            return proved

        while page:
            heads = await copy({prefix + sealed.HEAD: run for run, prefix in page})
            others = (
                (name, run) for (run, prefix), head in zip(page, heads, strict=True) for name in head.others(prefix)
            )
            while some := dict(islice(others, _OBJECTS_AT_ONCE)):
                await copy(some)
            page = list(islice(runs, _OBJECTS_AT_ONCE))
        buffered.write(start.to_bytes(_OFFSET_BYTES))
    return True


async def put_back(config: Config, file: FileIO, end: int) -> None:
    """Write a backup's objects to the bucket, and read them back. This part of the file stops at the offset `end`."""
    bucket, end = _bucket(config, "the backup"), end - _OFFSET_BYTES
    pairs = msgpack.Unpacker(max_buffer_size=0)
    for offset in range(int.from_bytes(os.pread(file.fileno(), _OFFSET_BYTES, end)), end, _READ_BYTES):
        pairs.feed(os.pread(file.fileno(), min(_READ_BYTES, end - offset), offset))
        await put_and_check(bucket, dict(pairs))


async def check_unused(config: Config) -> None:
    """Raise `UsageError` if the bucket has sealed runs. Two copies of a store would delete each other's."""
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
