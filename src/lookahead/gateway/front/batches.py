"""Batches at a gateway: what clients can ask about them, and the feeding of their rows into the queue.

Only a few of a batch's rows are in the queue at a time, so a batch of any size costs a claim the same. The leading
gateway tops them up. Nothing rests on there being only one leader.
"""

from __future__ import annotations

import asyncio
import logging
import os
import time
from collections.abc import Sequence

from lookahead.core import job
from lookahead.core.api import Conflict, Refused
from lookahead.core.waiting import wait_for
from lookahead.gateway.members.actors import Actors
from lookahead.gateway.members.peers import Peers
from lookahead.gateway.runs.host import Host
from lookahead.store import batches, endings
from lookahead.store.batch_results import BatchResults
from lookahead.store.batches import BatchStatus, Input
from lookahead.store.cleanup import STOPPING_SECONDS, Cleanup
from lookahead.store.cluster_batches import ClusterBatches, Going, Plan
from lookahead.store.postgres import PostgresStore
from lookahead.store.queue import Queue

log = logging.getLogger(__name__)

QUEUED_AHEAD = 200  # Of each batch. With a look every `_BUSY_SECONDS`, that feeds over 1,000 runs a second.
_BUSY_SECONDS, _IDLE_SECONDS = 0.1, 0.5
_FEED_BYTES = 16 << 20  # Each run gets its own copy of the batch's input and environment.
_STOPPED_ROWS = "cancelled", "parked", "failed", "waiting"  # A resume makes a row with a run wait again.
_DELETE_PAGE, _DELETE_TRIES = 200, 12
_EXPIRY_REST = 2.0  # Times as long as a page took, so that saves do not queue behind the deletes.


class Batches:
    def __init__(
        self, store: PostgresStore, queue: Queue, peers: Peers, host: Host, actors: Actors, cleanup: Cleanup
    ) -> None:
        self.store, self.results = ClusterBatches(store, queue), BatchResults(store)
        self._peers, self._host, self._actors, self._cleanup = peers, host, actors, cleanup
        self._asked = asyncio.Event()  # A client of this gateway has just started a batch.
        self._plans: dict[tuple[bytes, int], Plan | None] = {}  # Of the running batches, by ticket and turn.

    async def add(self, name: str, ticket: bytes, loaded: int, rows: Sequence[Input]) -> int:
        """Check some rows, and do as `ClusterBatches.add`."""
        if (plan := await self.store.plan(name, ticket)) is None:
            raise batches.unknown(name)
        for number, row in enumerate(rows, loaded + 1):
            job.check(batches.run_id(name, number), plan.job._replace(args=row.fill(plan.job.args)), plan.env)
        loaded = await self.store.add(name, ticket, loaded, rows)
        self._asked.set()
        return loaded

    async def named(self, name: str, ticket: bytes, turn: int | None = None) -> BatchStatus:
        """The batch as a client has seen it. The store ignores a change that is meant for an earlier `turn`."""
        batch = await self.store.status(name)
        if batch.ticket != ticket:
            raise batches.unknown(name)
        return batch if turn is None else batch._replace(turn=turn)

    async def cancel(self, batch: BatchStatus, force: bool = False) -> None:
        await self.store.stop(batch, "cancelled")
        self._host.check_soon()
        if (await self.store.status(batch.name)).state != "cancelled":
            raise Conflict(f"batch {batch.name} was not cancelled, since another command changed it first")
        await self._actors.confirm_cancelled(await self.store.runs_in(batch, *_STOPPED_ROWS), force)

    async def stop_matching(
        self, submitter: str | None, script: str | None, asked: float | None, team: str | None
    ) -> list[str]:
        """Stop the batches whose queued runs are to be cancelled, or their next rows would take their place.

        Returns the runs that this has cancelled.
        """
        cancelled = []
        for going in await self.store.going(team):
            batch = await self.store.status(going.name)
            is_chosen = submitter in (None, batch.submitter) and script in (None, os.path.basename(batch.script))
            if is_chosen and going.has_waiting and (asked is None or batch.submitted <= asked):
                cancelled += await self.store.stop(batch, "stopped", "its queued runs were cancelled")
        return cancelled

    async def change_code(self, batch: BatchStatus, code: job.Job | None, env: dict[str, str]) -> None:
        """Give the rows that have not begun the folder and script of `code`, and these variables.

        The batch is left stopped, so that no run with the old code stays in the queue.
        """
        if (plan := await self.store.plan(batch.name, batch.ticket)) is None:
            raise batches.unknown(batch.name)
        first_env = plan.env if plan.first_env is None else plan.first_env
        plan = plan._replace(job=job.with_code(plan.job, code), env=plan.env | env, first_env=first_env)
        job.check(batch.name, plan.job, plan.env)
        await self.store.stop(batch, "stopped", "its code was changed")
        await self.store.replace_plan(batch, plan)

    async def resume(self, batch: BatchStatus) -> None:
        await self.store.resume(batch)
        self._asked.set()

    async def delete(self, batch: BatchStatus) -> None:
        if lingering := await self._actors.lingering(await self.store.runs_in(batch, *_STOPPED_ROWS)):
            await self._actors.require_none(min(lingering), "deleted")
        if not await self.store.begin_deleting(batch):
            raise Conflict(f"batch {batch.name} is running: stop it with `lookahead cancel --batch`, then delete it")
        for _ in range(_DELETE_TRIES):
            number = 0
            while page := await self.store.runs_after(batch, number, _DELETE_PAGE):
                await self._cleanup.delete_of_batch(batch.name, [run for _, run in page])
                number = page[-1][0]
            if not await self.store.runs_after(batch, 0, 1):
                await self.store.remove(batch)
                return await self._cleanup.delete_folders()
            await asyncio.sleep(STOPPING_SECONDS / 4)
        raise Conflict(f"a run of batch {batch.name} is active, or has a call in flight: delete it when that is over")

    async def expire(self, seconds: float) -> None:
        began = time.monotonic()
        while await self.store.expire(seconds):
            await asyncio.sleep(_EXPIRY_REST * (time.monotonic() - began))
            began = time.monotonic()

    async def feed(self) -> None:
        """Keep the queue supplied from the running batches, for ever."""
        while True:
            is_due, is_busy = self._asked.is_set() or self._peers.leads, False
            self._asked.clear()
            try:
                is_busy = is_due and await self._look()
            except Exception:  # Single runs must go on.
                log.exception("the batches could not be fed")
            try:
                await wait_for(self._asked.wait(), _BUSY_SECONDS if is_busy else _IDLE_SECONDS)
            except TimeoutError:
                continue

    async def _look(self) -> bool:
        """Returns whether there is any work."""
        judged = await self.store.judge()
        reasons = {name: endings.reason_of(run) or "" for name, run in judged if run.state == "failed"}
        going = await self.store.going()
        self._plans = {batch[1:3]: plan for batch in going if (plan := self._plans.get(batch[1:3]))}
        for batch in going:
            if not (batch.has_waiting or batch.queued):
                await self.store.finish(batch)
            elif reasons.get(batch.name, "").startswith(job.CANNOT_INSTALL):
                await self.store.stop(batch, "stopped", job.CANNOT_INSTALL)
            elif batch.max_failures and batch.failures >= batch.max_failures:
                await self.store.stop(batch, "stopped", batches.too_many_failures(batch.max_failures))
            elif batch.has_waiting:
                await self._top_up(batch)
        return bool(going or judged)

    async def _top_up(self, batch: Going) -> None:
        room = QUEUED_AHEAD - batch.queued
        if batch.max_live:
            room = min(room, batch.max_live - batch.queued - batch.running)
        if room <= 0:
            return
        plan = self._plans[batch[1:3]] = self._plans.get(batch[1:3]) or await self.store.plan(*batch[:2])
        if plan is None:
            await self.store.stop(batch, "stopped", "it was encrypted under another secret")
            return
        size = 1 + len(plan.job.stdin) + sum(map(len, (*plan.job.args, *plan.env.values())))
        common = self._host.with_imports(plan.job)._replace(batch=f"{batch.ticket.hex()} {batch.turn}")
        try:
            await self.store.start(batch, common, plan.env, max(1, min(room, _FEED_BYTES // size)))
        except Refused as error:  # After a restore, until every gateway has been heard.
            log.warning("batch %s waits: %s", batch.name, error)
        self._peers.hurry()
