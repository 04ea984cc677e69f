"""Deletes a cluster's runs when an operator asks. A run's record, files and search words go with it."""

from __future__ import annotations

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Sequence

from lookahead.store.postgres import TURN, PostgresStore
from lookahead.store.primary import Lane
from lookahead.store.rollback import PASSED_LIMIT
from lookahead.store.teams import is_of

STOPPING_SECONDS = 2.0  # By then, a gateway that still works for a stopped run has told the others so.
_PAGE = 200
_REST = 1.0  # Times as long as a page took, so that saves do not queue behind the deletes.

# A resumed batch's row is queued, though its run stays stopped until the row's turn.
_AWAITS_TURN = """EXISTS (
    SELECT FROM batch_rows r JOIN batches b ON b.name = r.batch
    WHERE (r.batch, r.number, r.state, b.state) = (runs.batch, runs.batch_row, 'waiting', 'running') OFFSET 0
)"""
# A call that is still in flight has an outcome that the operator may want. After a failover, `ended` may be by
# a clock that was ahead.
_QUIET = f"""
    state NOT IN ('queued', 'running') AND id <> ALL (%(busy)b::text[]) AND NOT {_AWAITS_TURN} AND (
        state = 'finished' OR epoch = base OR abs(extract(epoch FROM now() - ended)) > {STOPPING_SECONDS}
        AND NOT EXISTS (SELECT FROM gateways WHERE boot = owners[epoch] AND gateways.state = 'deposed')
    )
"""
# A run that passed a limit can go on, so it is pruned with the interrupted ones.
_CHOSEN = f"""
    state IN (%(state)s, CASE %(state)s WHEN 'interrupted' THEN 'finished' END)
    AND (state <> 'finished' OR {PASSED_LIMIT} = (%(state)s = 'interrupted'))
    AND submitter = coalesce(%(submitter)s, submitter)
    AND submitted <= to_timestamp(%(before)s) AND ended <= to_timestamp(%(before)s)
    AND (batch IS NULL OR batch NOT IN (SELECT name FROM batches WHERE state = 'running'))
"""


def _deleting(choice: str) -> str:
    return f"""
        WITH gone AS (
            DELETE FROM runs WHERE id = ANY (ARRAY(SELECT id FROM runs WHERE {_QUIET} AND {choice} FOR UPDATE))
            RETURNING id, submitted
        ), emptied AS (DELETE FROM records WHERE run = ANY (ARRAY(SELECT id FROM gone)))
        SELECT count(*), max(submitted)::text FROM gone
    """


class Cleanup:
    def __init__(
        self,
        store: PostgresStore,
        busy: Callable[[], Collection[str]],
        lingering: Callable[[Sequence[str]], Awaitable[Collection[str]]] | None = None,
    ) -> None:
        """`busy` gives the stopped runs for which some gateway may still save an outcome.

        `lingering` picks those whose scripts may be alive. By default, that goes by the record alone.
        """
        self._store, self._lane, self._busy = store, Lane(store.primary, 2), busy
        self._lingering = lingering or store.unheard

    async def delete(self, run: str, turn: str | None = None) -> None:
        """Does nothing to a run that is active, still stopping, or no longer in this turn."""
        choice = f"id = %(run)s AND {TURN} = coalesce(%(turn)s, {TURN})"
        busy = [*await self._lingering([run]), *self._busy()]
        await self._lane.run(_deleting(choice), {"run": run, "turn": turn, "busy": busy})
        await self.delete_folders()

    async def awaits_turn(self, run: str) -> bool:
        return bool(await self._lane.run(f"SELECT 1 FROM runs WHERE id = %s AND {_AWAITS_TURN}", [run], barrier=False))

    async def delete_of_batch(self, batch: str, runs: Sequence[str]) -> None:
        """Delete those of these runs that are the batch's, and are neither active nor still stopping."""
        busy = [*await self._lingering(runs), *self._busy()]
        began, choice = time.monotonic(), "id = ANY (%(runs)b) AND batch = %(batch)s"
        await self._lane.run(_deleting(choice), {"runs": list(runs), "batch": batch, "busy": busy})
        await asyncio.sleep(_REST * (time.monotonic() - began))

    async def delete_folders(self) -> None:
        """Delete the shipped folders that nothing uses any more."""
        await self._store.expire_folders()

    async def now(self) -> float:
        """By the store's clock."""
        [(now,)] = await self._lane.run("SELECT extract(epoch FROM now())::float8", barrier=False)
        return float(now)

    async def prune(
        self,
        seconds: float,
        states: Sequence[str],
        submitter: str | None,
        dry: bool,
        asked: float | None = None,
        team: str | None = None,
    ) -> dict[str, int]:
        """Delete the runs in these states that stopped at least so long before it was `asked`. Counts them by state."""
        now, chosen = asked or await self.now(), f"{_CHOSEN} AND {is_of(team)}"
        counts: Counter[str] = Counter()
        for state in dict.fromkeys(states):
            values = {"state": state, "submitter": submitter, "before": max(0.0, now - seconds)}
            if dry:
                [(counts[state],)] = await self._lane.run(f"SELECT count(*) FROM runs WHERE {chosen}", values)
                continue
            lingering: Collection[str] = ()
            if state != "finished":
                await asyncio.sleep(STOPPING_SECONDS - seconds)
                found = await self._lane.run(f"SELECT id FROM runs WHERE {chosen}", values, barrier=False)
                lingering = await self._lingering([run for (run,) in found])
            page = f"{chosen} AND submitted >= %(start)s::timestamptz ORDER BY submitted LIMIT {_PAGE}"
            start = "-infinity"
            while start:
                began = time.monotonic()
                [(count, start)] = await self._lane.run(
                    _deleting(page), values | {"start": start, "busy": [*lingering, *self._busy()]}
                )
                counts[state] += count
                await asyncio.sleep(_REST * (time.monotonic() - began))
        if not dry:
            await self.delete_folders()
        return dict(+counts)
