"""Encrypts the runs that releases before 0.3.0 stored in clear, while gateways go on using them.

Readers take either form, and each write names what it replaces. So this can stop anywhere, or run twice at once.
A run's own row comes last, and its title says that it is done.
"""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Iterator
from hashlib import sha256
from typing import Any

from psycopg.types.json import Jsonb

from lookahead.core.sealing import Seal
from lookahead.store.base import Row
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane, Rows
from lookahead.store.search import words_of

_PAGE, _BATCH_BYTES = 500, 1 << 20
_REST = 2.0  # Times as long as a statement took, so that saves do not queue behind these.
_PAUSE_SECONDS = 2.0
_NAMED = "unnest(%(kinds)b::smallint[], %(keys)b::text[], %(numbers)b::bigint[]"
_LIST = f"""
    SELECT kind, key, number, substring(data FOR 16), length(data) FROM records
    WHERE run = %s AND (kind, key, number) > (%s::smallint, %s::text, %s::bigint)
    ORDER BY kind, key, number LIMIT {_PAGE}
"""
_READ = f"""
    SELECT kind, key, number, data FROM {_NAMED}) named (kind, key, number) JOIN records USING (kind, key, number)
    WHERE run = %(run)s
"""
# It locks the run first, as a save and a delete do.
_REPLACE = f"""
    UPDATE records SET data = new.data
    FROM {_NAMED}, %(digests)b::bytea[], %(datas)b::bytea[]) new (kind, key, number, digest, data)
    WHERE EXISTS (SELECT FROM runs WHERE id = %(run)s FOR NO KEY UPDATE) AND run = %(run)s
        AND (records.kind, records.key, records.number) = (new.kind, new.key, new.number)
        AND sha256(records.data) = digest
"""
_STATE = "sha256(sha256(job) || sha256(coalesce(ending, '')) || convert_to(changes::text, 'UTF8'))"
_FINISH = f"""
    WITH done AS (
        UPDATE runs SET title = %(title)b, job = %(job)b, ending = %(ending)b::bytea, changes = %(changes)s
        WHERE id = %(run)s AND ticket = %(ticket)b AND {_STATE} = %(state)b RETURNING id
    ) UPDATE words SET words = array_to_tsvector(%(words)b::text[]) FROM done WHERE run = id
"""


class OldRuns:
    def __init__(self, store: PostgresStore, *environment_keys: bytes) -> None:
        self._store, self._cipher, self._environments = store, store.cipher, Seal(*environment_keys)
        self._lane = Lane(store.primary)

    async def encrypt(self, is_due: Callable[[], bool]) -> None:
        """Returns once none is left. It begins a pass only when that `is_due`."""
        while True:
            await asyncio.sleep(_PAUSE_SECONDS)
            if is_due() and not await self.go_through():
                return await self._lane.close()

    async def go_through(self) -> bool:
        """Whether any was in clear. One that changes meanwhile stays so, for the next time."""
        last, has_found = "", False
        query = f"SELECT id, substring(title FOR 1) FROM runs WHERE id > %s ORDER BY id LIMIT {_PAGE}"
        while page := await self._run(query, [last]):
            for last, start in page:
                has_found |= self._cipher.is_clear(start) and await self._encrypt(last)
        return has_found

    async def _encrypt(self, run: str) -> bool:
        """A gateway that has another secret than the run's must not lock it under that one."""
        found = await self._run("SELECT env, ticket FROM runs WHERE id = %s", [run])
        if not found or self._environments.open(run, found[0][0]) is None:
            return False
        after = -1, "", 0
        while page := await self._run(_LIST, [run, *after]):
            after = page[-1][:3]
            for batch in _batches([row for row in page if self._cipher.is_clear_row(Row(*row[:4]))]):
                await self._encrypt_rows(run, batch)
        await self._finish(run, found[0][1])
        return True

    async def _encrypt_rows(self, run: str, named: Rows) -> None:
        found = map(Row._make, await self._run(_READ, _names(run, named)))
        rows = [row for row in found if self._cipher.is_clear_row(row)]

        def close() -> dict[str, list[bytes]]:
            digests = [sha256(row.data).digest() for row in rows]
            return {"digests": digests, "datas": [self._cipher.close_row(run, row).data for row in rows]}

        if rows:
            await self._run(_REPLACE, _names(run, [*rows]) | await asyncio.to_thread(close))

    async def _finish(self, run: str, ticket: bytes) -> None:
        query = f"SELECT {_STATE}, title, job, ending, changes, submitter FROM runs WHERE id = %s"
        for state, title, job, ending, changes, submitter in await self._run(query, [run]):
            for change in changes:
                if change[3] == "reopened":
                    change[4] = self._cipher.close_column(run, bytes.fromhex(change[4])).hex()
            columns = {"title": title, "job": job, "ending": ending}
            values = {name: data and self._cipher.close_column(run, data) for name, data in columns.items()}
            words = words_of(run, *self._cipher.title(run, title), submitter, self._cipher)
            values |= {"run": run, "state": state, "ticket": ticket, "changes": Jsonb(changes), "words": words}
            await self._run(_FINISH, values)

    async def _run(self, statement: str, values: Any) -> Rows:
        began = time.monotonic()
        rows = await self._lane.run(statement, values, barrier=statement in (_REPLACE, _FINISH))
        await asyncio.sleep(min(_REST * (time.monotonic() - began), _PAUSE_SECONDS))
        return rows


def _names(run: str, rows: Rows) -> dict[str, Any]:
    return {"run": run} | {name: [row[at] for row in rows] for at, name in enumerate(("kinds", "keys", "numbers"))}


def _batches(rows: Rows) -> Iterator[Rows]:
    """The last column is a row's size."""
    batch: Rows = []
    size = 0
    for row in rows:
        batch.append(row)
        if (size := size + row[-1]) >= _BATCH_BYTES or row is rows[-1]:
            yield batch
            batch, size = [], 0
