"""The objects of a sealed run: their format, and how its rows and kept files are read from them.

A run's objects share a prefix. Most runs have only the one called `head`. It has the last of the record's rows, in the
order of their kind, key and number, and lists the other objects: the earlier rows of a large record, and each piece
of the run's kept files, as a single row. Each object is compressed, and then encrypted under its name and its run's id.

A few rows may be written after the sealing, such as a late outcome. So a record is always its objects and its rows.
"""

from __future__ import annotations

import asyncio
from collections.abc import Collection, Iterable, Sequence
from typing import Any, NamedTuple

import msgpack
import zstandard

from lookahead.core.api import Refused
from lookahead.store import arrays
from lookahead.store.base import Row
from lookahead.store.cipher import Cipher
from lookahead.store.objects import Objects, holder_of
from lookahead.store.primary import Lane

HEAD = "head"
BYTES = 0  # The kind of a row that holds a part of a kept file or of a shipped folder.
POINTER = "0::smallint, object, (state = 'running')::int::bigint, ''::bytea"
"""Columns of `runs`, shaped as a row. A statement that reads a record selects this too, for `SealedRuns.complete`."""

_POINTER_KIND = 0
_FORMAT = b"\x01"
_LEVEL = 3
_STILL_SEALED = """
    SELECT is_whole(id, true) FROM runs WHERE id = %(id)s AND object = %(prefix)s
    UNION ALL SELECT true FROM bundles WHERE hash = %(id)s AND object = %(prefix)s
"""
_UNSEAL_PIECE = """
    INSERT INTO files SELECT id, %s, %s, %b FROM runs WHERE id = %s AND object = %s FOR NO KEY UPDATE
    ON CONFLICT DO NOTHING
"""


class Contents(NamedTuple):
    """What one object holds. Only the head lists others."""

    rows: Sequence[Row]
    sections: Sequence[tuple[tuple[int, str], tuple[int, str]]] = ()  # The first and last kind and key of each.
    pieces: Sequence[tuple[int, int]] = ()  # The attempt and number of each.

    def others(self, prefix: str) -> list[str]:
        """Name the objects that this one lists."""
        sections = [section_name(prefix, number) for number in range(len(self.sections))]
        return sections + [piece_name(prefix, *piece) for piece in self.pieces]


class _Moved(Exception):
    """The run has been deleted or unsealed since its prefix was read."""


def section_name(prefix: str, number: int) -> str:
    return f"{prefix}rows-{number}"


def piece_name(prefix: str, attempt: int, number: int) -> str:
    return f"{prefix}file-{attempt}-{number}"


def encode(cipher: Cipher, run: str, name: str, contents: Contents) -> bytes:
    """Rows are packed by column, which puts like next to like."""
    packed = msgpack.packb([list(zip(*contents.rows, strict=True)), contents.sections, contents.pieces])
    return _FORMAT + cipher.close_object(run, name, zstandard.compress(packed, _LEVEL))


def decode(cipher: Cipher, run: str, name: str, stored: bytes) -> Contents | None:
    """Return None if the object is damaged, or was encrypted under another secret."""
    if not stored.startswith(_FORMAT) or (data := cipher.open_object(run, name, stored[1:])) is None:
        return None
    columns, sections, pieces = msgpack.unpackb(zstandard.decompress(data), use_list=False)
    return Contents(list(map(Row._make, zip(*columns, strict=True))), sections, pieces)


class SealedRuns:
    """Reads sealed runs. Raises `Refused` if an object cannot be had, and never passes a part off as the whole."""

    def __init__(self, lane: Lane, cipher: Cipher, stores: Sequence[Objects]) -> None:
        self._lane, self._cipher, self._stores = lane, cipher, stores

    async def complete(
        self, run: str, stored: Iterable[Sequence[Any]], kinds: Collection[int], key: str | None = None
    ) -> list[Row] | None:
        """Decrypt the rows that a statement found. If a `POINTER` is among them, add the sealed ones of these kinds.

        Returns None if the run is no longer sealed as it was. The statement must then be run again.
        """
        rows = [self._cipher.open_row(run, Row(*row)) for row in stored]
        if (pointer := next((row for row in rows if row.kind == _POINTER_KIND), None)) is None:
            return rows
        prefix, is_running = pointer.key, pointer.number
        try:
            if is_running:
                await self._unseal(run, prefix)
                return None
            sealed = await self._rows(run, prefix, kinds, key)
        except _Moved:
            return None
        # Of two writes of one row the first counts, and that is the sealed one.
        return list({row[:3]: row for row in (*rows, *sealed) if row is not pointer}.values())

    async def piece(self, run: str, prefix: str, attempt: int, number: int) -> bytes | None:
        """Return a piece of a sealed run's kept files, or None if it has no such piece or is no longer sealed."""
        try:
            if (attempt, number) not in (await self._read(run, prefix, prefix + HEAD)).pieces:
                return None
            return (await self._read(run, prefix, piece_name(prefix, attempt, number))).rows[0].data
        except _Moved:
            return None

    async def folder(self, hash_: str, prefix: str) -> bytes | None:
        """Return a shipped folder that `store.folders` has moved, or None if it is no longer there."""
        try:
            return b"".join(row.data for row in sorted(await self._rows(hash_, prefix, [BYTES], None)))
        except _Moved:
            return None

    async def _rows(self, run: str, prefix: str, kinds: Collection[int], key: str | None) -> list[Row]:
        head = await self._read(run, prefix, prefix + HEAD)
        rows, wanted = list(head.rows), set(kinds)
        for number, (first, last) in enumerate(head.sections):
            if any(first[0] <= kind <= last[0] if key is None else first <= (kind, key) <= last for kind in wanted):
                rows += (await self._read(run, prefix, section_name(prefix, number))).rows
        return [row for row in rows if row.kind in wanted and key in (None, row.key)]

    async def _read(self, run: str, prefix: str, name: str) -> Contents:
        for _ in range(2):
            stored = (await holder_of(name, self._stores).get([name])).get(name)
            if stored and (contents := await asyncio.to_thread(decode, self._cipher, run, name, stored)):
                return contents
            # This waits for another primary, if this one's disk has lost the object.
            if not await self._lane.run(_STILL_SEALED, {"id": run, "prefix": prefix}):
                raise _Moved
        if stored is None:
            raise Refused(
                f"the object {name} of {run} is missing. If [object_store] in cluster.toml has changed, put it back or "
                "copy the objects over. Otherwise restore a backup, or delete the run"
            )
        raise Refused(
            f"the object {name} of {run} is damaged, or was encrypted under another secret: "
            "restore a backup, or that secret"
        )

    async def _unseal(self, run: str, prefix: str) -> None:
        """Turn a run that has been resumed back into rows, since its new attempt may take some of them back."""
        head = await self._read(run, prefix, prefix + HEAD)
        await self._put_back(run, prefix, head.rows)
        for number in range(len(head.sections)):
            await self._put_back(run, prefix, (await self._read(run, prefix, section_name(prefix, number))).rows)
        for attempt, number in head.pieces:
            if piece := await self.piece(run, prefix, attempt, number):
                await self._lane.run(_UNSEAL_PIECE, [attempt, number, piece, run, prefix])
        await self._lane.run("SELECT unseal(%s, %s)", [run, prefix])

    async def _put_back(self, run: str, prefix: str, rows: Sequence[Row]) -> None:
        columns = (
            arrays.of_smallint([row.kind for row in rows]),
            arrays.of_text([row.key for row in rows]),
            arrays.of_bigint([row.number for row in rows]),
            arrays.of_bytea([self._cipher.close_row(run, row).data for row in rows]),
        )
        await self._lane.run("SELECT unseal_rows(%s, %s, %b, %b, %b, %b)", [run, prefix, *columns])
