"""Turns finished runs into objects, so that only runs that can still go on have rows. Every gateway does some of it.

1. The gateway notes in `loose_objects` a new prefix for each run that it takes on. That keeps other gateways off it.
2. It reads the run's rows and kept files, writes the objects, and reads them back.
3. One transaction replaces the rows with the prefix, and removes the note. It does nothing if the run has changed.

After a crash at any point, the run has either its rows or its objects. `store.sweeper` deletes what a note still names.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from psycopg.types.json import Jsonb

from lookahead.core.errors import UsageError
from lookahead.store import record, sealed
from lookahead.store.base import Kind, Row
from lookahead.store.objects import Objects, TableObjects, Unavailable, put_and_check
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane, Rows
from lookahead.store.rollback import PASSED_LIMIT

log = logging.getLogger(__name__)

SEALABLE = f"state = 'finished' AND NOT {PASSED_LIMIT}"
_VOLUMES_KEPT = 28
_RUNS_AT_ONCE = 16  # From each shelf.
_ROWS_AT_ONCE, _BYTES_AT_ONCE = 4000, 2 << 20
_ROWS_BETWEEN_PAUSES = 64  # About a millisecond of the gateway's loop.
_READ_SECONDS = 60.0  # A read of a damaged run waits for a repair, and the other runs must not.
_SHELVED_HASTE = 30  # A run on a shelf that is to be emptied is sealed so many times sooner.
PATIENCE = "now() + interval '5 minutes'"  # Until then nobody gives up on a writer.
NEW_PREFIX = "chosen || '/' || replace(gen_random_uuid()::text, '-', '') || '/'"  # In the volume `chosen`.

# A run whose title is in clear waits for `store.old_runs`, which can tell whether this gateway has its secret.
# As a range, the shelf keeps PostgreSQL from going through all sealed runs, by another index on `ended`.
_TAKE = f"""
    WITH taken AS (
        INSERT INTO loose_objects (prefix, run, volume, due)
        SELECT {NEW_PREFIX}, id, chosen, {PATIENCE}
        FROM shelves, LATERAL (
            SELECT id, ended FROM runs
            WHERE shelf BETWEEN number AND number AND object IS NULL AND {SEALABLE} AND get_byte(title, 0) = 3
                AND ended < now() - make_interval(
                    secs => %(seconds)s::float8 / CASE number WHEN 0 THEN 1 ELSE {_SHELVED_HASTE} END
                )
                AND NOT EXISTS (SELECT FROM loose_objects l WHERE run = id AND l.volume IS NOT NULL OFFSET 0)
            ORDER BY shelf, state, ended LIMIT {_RUNS_AT_ONCE} FOR NO KEY UPDATE SKIP LOCKED
        ) ripe, volume_for(%(place)s, ended, %(period)s) chosen
        ON CONFLICT DO NOTHING RETURNING run, prefix
    )
    SELECT run, prefix, edition_of(run), (SELECT title FROM runs WHERE id = run),
        coalesce(rows, 0), coalesce(pieces, 0),
        ARRAY(SELECT ARRAY[attempt, number] FROM files WHERE files.run = taken.run)
    FROM taken LEFT JOIN LATERAL (SELECT rows, pieces FROM sizes WHERE sizes.run = taken.run OFFSET 0) size ON true
"""
_ROWS = f"""
    SELECT kind, key, number, data FROM (
        SELECT *, sum(length(data)) OVER (ORDER BY kind, key, number ROWS UNBOUNDED PRECEDING) - length(data) AS before
        FROM records WHERE run = %s AND (kind, key, number) > (%s::smallint, %s::text, %s::bigint)
        ORDER BY kind, key, number LIMIT {_ROWS_AT_ONCE}
    ) page WHERE before < {_BYTES_AT_ONCE} ORDER BY kind, key, number
"""
_PIECE = "SELECT data FROM files WHERE run = %s AND attempt = %s AND number = %s"
_RENEW = f"UPDATE loose_objects SET due = {PATIENCE} WHERE prefix = ANY (%b) AND volume IS NOT NULL"
_GIVE_UP = "SELECT discard(prefix, run) FROM unnest(%b::text[], %b::text[]) given (prefix, run)"
# This matters only to a writer that was given up on, and has written more since.
_NOTE_AGAIN = """
    SELECT discard(prefix, run) FROM unnest(%b::text[], %b::text[]) given (prefix, run)
    WHERE (SELECT volume FROM loose_objects WHERE prefix = given.prefix) IS NULL
"""
_SEAL = """
    SELECT seal(run, prefix, edition, starts, rows, open_keys)
    FROM jsonb_to_recordset(%s) given (run text, prefix text, edition text, starts int, rows bigint, open_keys text[])
"""


class _Taken(NamedTuple):
    """A run that this gateway is to seal, as it was at that moment."""

    run: str
    prefix: str
    edition: str
    title: bytes
    least_rows: int  # These two are from `sizes`.
    least_pieces: int
    pieces: list[list[int]]  # The attempt and number of each.


class _Unreadable(Exception):
    """A run cannot be sealed as it is. Others can."""


def volume_seconds(keep_seconds: float) -> float:
    """Say how long a period one volume covers, if runs are kept for so long."""
    return min(max(keep_seconds / _VOLUMES_KEPT, 1.0), 7 * 86400.0)


class Sealer:
    def __init__(self, store: PostgresStore, lane: Lane, after_seconds: float, keep_seconds: float) -> None:
        self._lane, self._cipher = lane, store.cipher
        self.objects: Objects = store.bucket or TableObjects(lane)
        self._times = {"seconds": min(after_seconds, 1e10), "period": volume_seconds(keep_seconds)}
        self.pause = after_seconds / _SHELVED_HASTE / 4  # Between rounds, so that each statement serves several runs.
        self._has_changed = False  # Whether one of the runs last taken has changed, and so was not sealed.
        self._taken: list[_Taken] = []
        self._unwritten: dict[str, bytes] = {}

    async def seal_due(self) -> None:
        """Seal the runs that are due by now. It rests between pages, to leave calls half of the gateway's loop."""
        while True:
            began = time.thread_time()
            if await self.seal_some() < _RUNS_AT_ONCE and not self._has_changed:
                return
            await asyncio.sleep(min(time.thread_time() - began, 1.0))

    async def seal_some(self) -> int:
        """Seal a few of the runs that are due, and return how many it took on."""
        found = await self._lane.run(_TAKE, self._times | {"place": self.objects.place})
        self._taken, self._unwritten = [_Taken(*row) for row in found], {}
        self._has_changed = False
        try:
            summaries = [await self._try_writing(taken) for taken in self._taken]
            await self._flush()
        except Unavailable:
            await self._lane.run(_GIVE_UP, [[each.prefix for each in self._taken], [each.run for each in self._taken]])
            raise
        if failed := [taken for taken, summary in zip(self._taken, summaries, strict=True) if not summary]:
            await self._lane.run(_NOTE_AGAIN, [[each.prefix for each in failed], [each.run for each in failed]])
        if written := list(filter(None, summaries)):
            self._has_changed = (False,) in await self._lane.run(_SEAL, [Jsonb(written)])
        return len(found)

    async def _try_writing(self, taken: _Taken) -> dict[str, object] | None:
        """A run that cannot be read keeps its note, so it is not tried again until that runs out."""
        try:
            return await self._write(taken)
        except Unavailable:
            raise
        except (_Unreadable, UsageError, ValueError) as error:
            log.warning("run %s is not sealed for now: %s", taken.run, error)
            with suppress(_Unreadable):
                await self._read("SELECT unshelve(%s)", [taken.run])
            return None

    async def _write(self, taken: _Taken) -> dict[str, object]:
        """Write a run's objects, and return the arguments for the schema's `seal`."""
        run, prefix = taken.run, taken.prefix
        if self._cipher.unpack(run, taken.title) is None:
            raise _Unreadable("it was encrypted under another secret")
        sections: list[tuple[tuple[int, str], tuple[int, str]]] = []
        latest: list[Row] = []
        count, starts, open_keys = 0, 0, set[str]()
        async for rows in self._sections(run):
            if latest:
                await self._add(run, sealed.section_name(prefix, len(sections)), sealed.Contents(latest))
                sections.append((latest[0][:2], latest[-1][:2]))
            latest = rows
            count += len(rows)
            starts += sum(row.kind == Kind.PLACE for row in rows)
            open_keys |= {row.key for row in rows if row.kind == Kind.INTENT}
            open_keys -= record.whole_outcomes(rows)
        if count < taken.least_rows or len(taken.pieces) < taken.least_pieces:
            raise _Unreadable("it has been deleted, or the disk has lost a part of it")
        pieces = [(attempt, number) for attempt, number in taken.pieces]
        for piece in pieces:
            if not (found := await self._read(_PIECE, [run, *piece])):
                raise _Unreadable("it has been deleted, or the disk has lost one of its files")
            await self._add(
                run, sealed.piece_name(prefix, *piece), sealed.Contents([Row(sealed.BYTES, "", 0, found[0][0])])
            )
        await self._add(run, prefix + sealed.HEAD, sealed.Contents(latest, sections, pieces))
        return dict(run=run, prefix=prefix, edition=taken.edition, starts=starts, rows=count, open_keys=[*open_keys])

    async def _sections(self, run: str) -> AsyncIterator[list[Row]]:
        """Yield a run's rows in order and in clear, as many at a time as belong in one object."""
        after: Sequence[object] = -1, "", 0
        while found := await self._read(_ROWS, [run, *after]):
            rows: list[Row] = []
            for start in range(0, len(found), _ROWS_BETWEEN_PAUSES):
                some = map(Row._make, found[start : start + _ROWS_BETWEEN_PAUSES])
                rows += [record.inflated(self._cipher.open_row(run, row)) for row in some]
                await asyncio.sleep(0)
            yield rows
            if len(found) < _ROWS_AT_ONCE and sum(len(row[3]) for row in found) < _BYTES_AT_ONCE:
                return
            after = found[-1][:3]

    async def _read(self, statement: str, values: Sequence[object]) -> Rows:
        with suppress(TimeoutError):
            async with asyncio.timeout(_READ_SECONDS):
                return await self._lane.run(statement, values, barrier=False)  # `seal` sees that nothing has changed.
        raise _Unreadable("the store does not give its rows")

    async def _add(self, run: str, name: str, contents: sealed.Contents) -> None:
        self._unwritten[name] = await asyncio.to_thread(sealed.encode, self._cipher, run, name, contents)
        if sum(map(len, self._unwritten.values())) >= _BYTES_AT_ONCE:
            await self._flush()
            await self._lane.run(_RENEW, [[each.prefix for each in self._taken]], barrier=False)

    async def _flush(self) -> None:
        """Write the objects that have been gathered, and read them back."""
        objects, self._unwritten = self._unwritten, {}
        if objects:
            await put_and_check(self.objects, objects)
