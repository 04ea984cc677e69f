"""What the web page reads to follow many runs at once: the latest runs, a batch's failures, and how fast runs end."""

from __future__ import annotations

import asyncio
from collections.abc import Collection

from lookahead.store.base import Run
from lookahead.store.postgres import RUN_COLUMNS, PostgresStore, run_of
from lookahead.store.primary import Lane
from lookahead.store.teams import is_of

_MOST_PASSED = 20_000  # So many of the newest runs are looked through for those outside a batch.


class Recent:
    """It has a connection of its own, so that pages never hold up the saving of runs."""

    def __init__(self, store: PostgresStore) -> None:
        self._lane, self._cipher = Lane(store.primary), store.cipher

    async def named(self, runs: Collection[str]) -> list[Run]:
        return await self._runs("runs WHERE id = ANY (%b)", [list(runs)])

    async def outside_batches(self, limit: int, team: str | None = None) -> list[Run]:
        """Return the newest runs that were submitted in no batch, the newest first."""
        newest = f"SELECT * FROM runs WHERE {is_of(team)} ORDER BY submitted DESC LIMIT {_MOST_PASSED}"
        alone = "batch IS NULL AND NOT is_replaced"
        return await self._runs(f"({newest}) runs WHERE {alone} ORDER BY submitted DESC LIMIT %s", [limit])

    async def failed_in(self, batch: str, limit: int) -> list[Run]:
        """Return the first runs of a batch that exited with an error, failed or are parked."""
        rows = """
            SELECT run AS id, number AS place FROM batch_rows
            WHERE batch = %s AND state IN ('errored', 'failed', 'parked') ORDER BY number LIMIT %s
        """
        return await self._runs(f"({rows}) chosen JOIN runs USING (id) ORDER BY place", [batch, limit])

    async def ended_by_batch(self, seconds: float) -> dict[str, tuple[int, float]]:
        """Count each batch's runs that have ended in the last so many seconds, and since it last began to run.

        Each count comes with the time of that beginning.
        """
        statement = """
            SELECT batch, count(*), coalesce(extract(epoch FROM max(resumed_at))::float8, 0)
            FROM runs JOIN batches ON name = batch WHERE runs.state IN ('finished', 'failed')
                AND runs.ended > now() - make_interval(secs => %s) AND (runs.ended < resumed_at) IS NOT TRUE
            GROUP BY batch
        """
        found = await self._lane.run(statement, [seconds], barrier=False)
        return {batch: (count, began) for batch, count, began in found}

    async def waiting_rows(self, team: str | None) -> int:
        """Count the rows of running batches that have no run yet."""
        statement = f"""
            SELECT count(*) FROM batch_rows WHERE state = 'waiting'
                AND batch = ANY (ARRAY(SELECT name FROM batches WHERE state = 'running' AND {is_of(team)}))
        """
        [(count,)] = await self._lane.run(statement, barrier=False)
        return int(count)

    async def _runs(self, source: str, values: list[object]) -> list[Run]:
        found = await self._lane.run(f"SELECT {RUN_COLUMNS} FROM {source}", values, barrier=False)
        return await asyncio.to_thread(lambda: [run_of(row, self._cipher) for row in found])
