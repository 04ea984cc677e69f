"""Reads the results of a cluster's batch in the order of its rows, a few at a time."""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import AsyncGenerator, Collection, Iterator, Sequence

from lookahead.store import batches, endings
from lookahead.store.base import Kind, Row
from lookahead.store.batches import BatchStatus, Input, RowResult
from lookahead.store.cluster_batches import row_name, shown_outcome
from lookahead.store.postgres import RUN_COLUMNS, PostgresStore, run_of
from lookahead.store.primary import Lane
from lookahead.store.record import Record
from lookahead.store.sealed import POINTER

_PAGE, _PAGE_BYTES = 200, 8 << 20
_SEALED_BYTES = _PAGE_BYTES // 8  # What a sealed run's output counts as, since only its object has the size.
_ROW_STATES = ("waiting", "ended", *batches.OUTCOMES)
_ROWS = f"""
    SELECT b.state, r.number, r.state, r.data, own.* FROM batches b LEFT JOIN LATERAL (
        SELECT * FROM (
            SELECT * FROM batch_rows WHERE batch = name AND number > %(after)s AND number <= %(until)s OFFSET 0
        ) page WHERE state = ANY (%(states)s)
    ) r ON true LEFT JOIN LATERAL (
        SELECT CASE WHEN object IS NOT NULL THEN {_SEALED_BYTES} ELSE (
            SELECT sum(length(data)) FROM records WHERE run = id AND kind = {Kind.OUTPUT} AND key = '1'
        )::bigint END, {RUN_COLUMNS}
        FROM runs WHERE id = r.run OFFSET 0
    ) own ON true WHERE name = %(name)s AND ticket = %(ticket)b ORDER BY r.number
"""
_STDERR = f"FROM records WHERE run = id AND kind = {Kind.OUTPUT} AND key = '2'"
_RECORDS = f"""
    SELECT id, kind, key, number, data
    FROM unnest(%(runs)b::text[], %(bases)b::int[], %(errored)b::boolean[]) asked (id, base, has_errored)
    JOIN runs USING (id, base) LEFT JOIN LATERAL (
        SELECT * FROM records WHERE %(whole)s AND run = id AND kind = {Kind.OUTPUT} AND key = '1'
        UNION ALL SELECT * FROM records WHERE %(whole)s AND run = id AND kind = {Kind.TIMELINE}
        UNION ALL SELECT * {_STDERR} AND has_errored AND number >= (
            SELECT coalesce(max(number), 0) {_STDERR}
                AND number <= (SELECT max(number) {_STDERR}) - {batches.STDERR_TAIL}
        )
        UNION ALL SELECT id, {POINTER} WHERE object IS NOT NULL AND (%(whole)s OR has_errored)
    ) found ON true WHERE is_whole(id, %(whole)s AND state NOT IN ('queued', 'running'))
"""


class BatchResults:
    def __init__(self, store: PostgresStore) -> None:
        self._lane, self._cipher, self._sealed = Lane(store.primary, 2), store.cipher, store.sealed

    async def read(
        self, batch: BatchStatus, after: int, outcomes: Collection[str], whole: bool
    ) -> AsyncGenerator[RowResult, None]:
        """The rows after this number that have one of these outcomes. Unless `whole`, they lack output and tokens."""
        states = [state for state in _ROW_STATES if state == "ended" or shown_outcome(state, batch.state) in outcomes]
        for start in range(after, batch.size, _PAGE):  # By number, so that no plan can make a page read all the rest.
            values = dict(name=batch.name, ticket=batch.ticket, states=states, after=start, until=start + _PAGE)
            if not (found := await self._lane.run(_ROWS, values)):
                raise batches.unknown(batch.name)
            if found[0][1] is None:
                continue
            sized = []
            for batch_state, number, state, data, size, *run in found:
                fields = self._cipher.unpack(row_name(batch.name, number), data) if data else None
                result = batches.stand_in(batch, number, fields and Input(*fields), shown_outcome(state, batch_state))
                if run[0] is not None and state != "deleted":
                    own = run_of(run, self._cipher)
                    is_resuming = state == "waiting" and result.run.state == "queued"
                    result = result._replace(run=own._replace(state="queued", ending=None) if is_resuming else own)
                elif state == "failed":
                    result = result._replace(error=str(batches.id_is_taken(batch.name, result.run.id)))
                if endings.outcome_of(result.run) in outcomes:
                    sized.append((result, (size or 0) * whole))
            for group in _groups(sized):
                for result in await self._complete(batch, group, whole):
                    yield result

    async def _complete(self, batch: BatchStatus, results: Sequence[RowResult], whole: bool) -> list[RowResult]:
        """Add what the records of their runs say."""
        if not (runs := [result.run for result in results if result.run.turn]):
            return list(results)
        values = {"runs": [run.id for run in runs], "bases": [run.base for run in runs], "whole": whole}
        values["errored"] = [endings.outcome_of(run) == "errored" for run in runs]
        records: dict[str, list[Row]] = defaultdict(list)
        for run, *row in await self._lane.run(_RECORDS, values):
            records[run] += [] if row[0] is None else [Row(*row)]
        kinds, key = ([Kind.OUTPUT, Kind.TIMELINE], None) if whole else ([Kind.OUTPUT], "2")

        async def complete_one(result: RowResult) -> RowResult:
            if not result.run.turn:
                return result
            if result.run.id not in records:  # It has been deleted since it was read.
                return batches.stand_in(batch, result.number, None, "deleted")
            if (rows := await self._sealed.complete(result.run.id, records[result.run.id], kinds, key)) is None:
                return (await self._complete(batch, [result], whole))[0]
            return _with_record(result, rows)

        return await asyncio.gather(*map(complete_one, results))


def _with_record(result: RowResult, rows: Sequence[Row]) -> RowResult:
    """Only the end of standard error is among the rows, so its offsets are counted from there."""
    start = min((row.number for row in rows if _is_stderr(row)), default=0)
    record = Record(row._replace(number=row.number - start) if _is_stderr(row) else row for row in rows)
    return batches.with_record(result, record)


def _is_stderr(row: Row) -> bool:
    return row.kind == Kind.OUTPUT and row.key == "2"


def _groups(sized: Sequence[tuple[RowResult, int]]) -> Iterator[list[RowResult]]:
    """As many results at a time as have little enough output to hold in memory."""
    group, total = list[RowResult](), 0
    for result, size in sized:
        if group and total + size > _PAGE_BYTES:
            yield group
            group, total = [], 0
        group.append(result)
        total += size
    yield group
