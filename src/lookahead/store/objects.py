"""The interface of an object store, and the one that keeps its objects in PostgreSQL. `store.bucket` is the other.

An object's name is "VOLUME/REST", in ASCII. An object is written once and never changed, so any call can be repeated.
A volume is the unit in which old objects go, and its id begins with the `place` of the store that has it.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Protocol

import psycopg

from lookahead.core.api import Refused
from lookahead.store import arrays
from lookahead.store.primary import Lane

_SLICE_BYTES = 3950  # Two of these rows fill a page.
_DELETES_AT_ONCE = 16


class Unavailable(Refused):
    """An object store has not done what was asked. It may do so later."""


class Objects(Protocol):
    """Each method raises `Unavailable` if it fails, and may then have done any part of its work."""

    place: str

    async def put(self, objects: Mapping[str, bytes]) -> None:
        """Save these objects for good, by name."""

    async def get(self, names: Sequence[str]) -> dict[str, bytes]:
        """Return those of these objects that exist. The caller checks that they are undamaged."""

    async def delete(self, prefixes: Sequence[str]) -> None:
        """Delete every object whose name begins with one of these. Each ends in a slash."""


class TableObjects:
    """Keeps objects in the table `objects`, which has a partition for each volume."""

    place = "table"

    def __init__(self, lane: Lane) -> None:
        self._lane = lane

    async def put(self, objects: Mapping[str, bytes]) -> None:
        starts = [(name, start) for name, data in objects.items() for start in range(0, len(data) or 1, _SLICE_BYTES)]
        values = (
            arrays.of_text([name for name, _ in starts]),
            arrays.of_int([start // _SLICE_BYTES for _, start in starts]),
            arrays.of_bytea([objects[name][start : start + _SLICE_BYTES] for name, start in starts]),
        )
        try:
            await self._lane.run(
                "INSERT INTO objects SELECT * FROM unnest(%b::text[], %b::int[], %b::bytea[]) ON CONFLICT DO NOTHING",
                values,
            )
        except psycopg.errors.CheckViolation:
            raise Unavailable("the volume of an object has been dropped") from None

    async def get(self, names: Sequence[str]) -> dict[str, bytes]:
        found = await self._lane.run(
            "SELECT wanted, (SELECT string_agg(data, '' ORDER BY slice) FROM objects WHERE name = wanted) "
            "FROM unnest(%b::text[]) wanted",
            [arrays.of_text(names)],
            barrier=False,  # Whatever names an object was read with one.
        )
        return {name: data for name, data in found if data is not None}

    async def delete(self, prefixes: Sequence[str]) -> None:
        unfinished = within = [prefix for prefix in prefixes if prefix.count("/") > 1]
        while unfinished:
            some, unfinished = unfinished[:_DELETES_AT_ONCE], unfinished[_DELETES_AT_ONCE:]
            left = await self._lane.run("SELECT * FROM unnest(%b::text[]) prefix WHERE delete_objects(prefix)", [some])
            unfinished += [prefix for (prefix,) in left]
        for volume in set(prefixes).difference(within):
            if await self._lane.run("SELECT drop_partition(%s)", [volume.removesuffix("/")]) != [(True,)]:
                raise Unavailable("the table of objects is in use")


async def put_and_check(store: Objects, objects: Mapping[str, bytes]) -> None:
    """Save objects, and raise `Unavailable` unless they can be read back."""
    await store.put(objects)
    if await store.get(list(objects)) != objects:
        raise Unavailable("the object store does not give back what it was given")


def holder_of(name: str, stores: Sequence[Objects]) -> Objects:
    """Choose the store that has the object with this name or prefix."""
    for store in stores:
        if name.startswith(store.place):
            return store
    raise Unavailable("some sealed runs are in a bucket, and cluster.toml names none: put its [object_store] back")
