"""Reads of records that share a statement when they would have to wait, as when a gateway adopts a lost one's runs."""

from __future__ import annotations

import asyncio
from collections.abc import Collection
from contextlib import suppress

import psycopg

from lookahead.store.base import Kind
from lookahead.store.primary import Lane, Primary, Rows
from lookahead.store.sealed import POINTER

_ALONE = 2  # Reads under way, beyond which the next ones share.
_MOST_RUNS, _MOST_BYTES = 32, 2 << 20  # Of one statement, and of each record in it. A larger record is read alone.
_ROWS = f"""
    SELECT {POINTER} FROM runs WHERE id = {{run}} AND object IS NOT NULL
    UNION ALL SELECT kind, key, number, data FROM records
    WHERE (SELECT is_whole({{run}}, true)) AND run = {{run}} AND kind = ANY (%(kinds)s::smallint[])
"""
_OF_ONE = _ROWS.format(run="%(run)s")
_OF_MANY = f"""
    SELECT name, own.* FROM unnest(%(runs)b::text[]) name LEFT JOIN LATERAL ({_ROWS.format(run="name")} OFFSET 0) own
    ON true WHERE (SELECT coalesce(sum(octet_length(data)), 0) FROM records WHERE run = name) <= %(most)s
"""

_Waiter = tuple[str, asyncio.Future[Rows | None]]  # It is given None if it has to read alone.


class GroupReads:
    def __init__(self, primary: Primary, lane: Lane) -> None:
        self._primary, self._lane = primary, lane
        self._shared = Lane(primary, pool=primary.for_runs)
        self._alone = 0
        self._waiting: dict[tuple[int, ...], list[_Waiter]] = {}  # By the kinds that they ask for.
        self._serving: asyncio.Task[None] | None = None

    async def read(self, run: str, kinds: Collection[Kind], key: str | None) -> Rows:
        """Return a run's stored rows of these kinds, with the pointer to its objects if it is sealed."""
        numbers = [int(kind) for kind in kinds]
        if key is None and self._alone >= _ALONE:
            answer: asyncio.Future[Rows | None] = asyncio.get_running_loop().create_future()
            self._waiting.setdefault(tuple(numbers), []).append((run, answer))
            if self._serving is None or self._serving.done():
                self._serving = self._primary.spawn(self._serve())
            if (rows := await answer) is not None:
                return rows
        self._alone += 1
        try:
            statement = _OF_ONE if key is None else f"{_OF_ONE} AND key = %(key)s"
            return await self._lane.run(statement, {"run": run, "kinds": numbers, "key": key})
        finally:
            self._alone -= 1

    async def _serve(self) -> None:
        """Answer each waiter from a statement that began after it had asked."""
        while self._waiting:
            waiters = self._waiting.pop(kinds := next(iter(self._waiting)))
            if later := waiters[_MOST_RUNS:]:
                self._waiting[kinds] = later
            found: dict[str, Rows] = {}
            try:
                found = await self._read_many({run for run, _ in waiters[:_MOST_RUNS]}, kinds)
            finally:
                for run, answer in waiters[:_MOST_RUNS]:
                    if not answer.done():
                        answer.set_result(found.get(run))

    async def _read_many(self, runs: set[str], kinds: tuple[int, ...]) -> dict[str, Rows]:
        """Return no run's rows if any has a fault, which then meets only that run's own read."""
        values = {"runs": list(runs), "kinds": list(kinds), "most": _MOST_BYTES}
        found: dict[str, Rows] = {}
        with suppress(psycopg.Error, ValueError):
            for run, *row in await self._shared.run(_OF_MANY, values, awaits_repair=False):
                found.setdefault(run, []).extend([tuple(row)] if row[0] is not None else ())
        return found
