"""What clients and operators can ask of a gateway. Any gateway answers for any run, and waits out a store stall."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence
from contextlib import aclosing
from functools import partial
from typing import Any

from lookahead.core.api import Conflict
from lookahead.core.job import Job
from lookahead.core.messages import Output, Trail
from lookahead.core.parking import LOST_RECORD, cannot_be_done, names_no_call
from lookahead.gateway.front import resubmits
from lookahead.gateway.front.batches import Batches
from lookahead.gateway.front.bundles import Bundles
from lookahead.gateway.front.follow import Followers, unknown
from lookahead.gateway.front.reruns import Reruns
from lookahead.gateway.front.sizing import Cores, cores_for
from lookahead.gateway.front.tokens import Tokens
from lookahead.gateway.members.fleet import Fleet
from lookahead.gateway.members.peers import Peers
from lookahead.gateway.members.relays import Relays
from lookahead.gateway.members.shares import want_of
from lookahead.gateway.runs.host import Host
from lookahead.gateway.runs.outcomes import Outcomes
from lookahead.record import trail
from lookahead.store.base import Kind, Run
from lookahead.store.cleanup import STOPPING_SECONDS, Cleanup
from lookahead.store.endings import overflow_of
from lookahead.store.folders import with_folder
from lookahead.store.postgres import PostgresStore
from lookahead.store.queue import Queue
from lookahead.store.record import Record, Span, trail_row
from lookahead.store.teams import Teams

_DELETE_TRIES = 12
_LAST_TRY_SECONDS = 1.0


def _overtaken(run: str, verb: str) -> Conflict:
    return Conflict(f"run {run} was not {verb}, since another command changed it first: see `lookahead show`")


class Desk:
    def __init__(
        self,
        store: PostgresStore,
        queue: Queue,
        peers: Peers,
        fleet: Fleet,
        relays: Relays,
        host: Host,
        followers: Followers,
        bundles: Bundles,
        outcomes: Outcomes,
        teams: Teams,
        tokens: Tokens,
    ) -> None:
        self.teams, self.tokens, self.relays = teams, tokens, relays
        self._queue, self._peers, self._fleet, self._host, self._followers = queue, peers, fleet, host, followers
        self.store, self.hub, self.counters = store, peers.hub, host.counters
        self.bundles, self._outcomes = bundles, outcomes
        self.boot, self.accounts = peers.boot, host.tenancy.accounts
        self.cleanup = Cleanup(store, self._stopping, outcomes.actors.lingering)
        self.batches = Batches(store, queue, peers, host, outcomes.actors, self.cleanup)
        self._reruns = Reruns(store, queue, host, outcomes.actors)
        queue.check_repeat = partial(resubmits.check, store, bundles)
        self.batches.store.check_repeat = partial(resubmits.check_batch, store, bundles, self.batches.store)

    @property
    def ready(self) -> bool:
        return not self._host.draining and self.store.primary.address is not None and self._peers.leased()

    @property
    def leads(self) -> bool:
        return self._peers.leads

    def totals(self) -> dict[str, float]:
        """Counts of runs and their seconds, since this gateway started."""
        seconds = {"running_seconds": self._host.running_seconds(), "queue_wait_seconds": self._queue.waited}
        return {**self.counters, **seconds}

    async def submit(self, run: str, job: Job, env: Mapping[str, str], base: int | None = None) -> bool:
        """Whether the run is new. It is safe to repeat, at any gateway. Raises as `Queue.submit` does."""
        submit = with_folder(self.store, job.bundle, lambda: self._host.submit(run, job, env, base))
        submitting = self.store.primary.spawn(submit)
        try:
            new: bool = await asyncio.shield(submitting)
        except asyncio.CancelledError:  # The client has hung up. A run that is being saved is still started at once.
            asyncio.get_running_loop().call_later(_LAST_TRY_SECONDS, submitting.cancel)
            raise
        if run not in self._host.owned and not self._host.has_long_queue:
            self._peers.hurry()
        return new

    async def follow(
        self, run: str, offsets: Sequence[int] = (0, 0), base: int | None = None
    ) -> AsyncGenerator[Output | Run, None]:
        """Saved output from these offsets on, and then the run, once it has ended or parked."""
        async with aclosing(self._followers.follow(run, offsets, base)) as items:
            async for item in items:
                if isinstance(item, Run) and (overflow := overflow_of(item)):
                    async for piece in self.bundles.overflow(run, overflow, offsets[0]):
                        yield piece
                yield item

    async def run(self, run: str) -> Run:
        if found := await self.store.run(run):
            return self.accounts.with_wait(found)
        raise unknown(run)

    def watch_exits(self, watcher: Callable[[Run], None]) -> None:
        """It is given each run that finishes at this gateway."""

        async def tell(run: str) -> None:
            if found := await self.store.run(run):
                watcher(found)

        self._host.on_exit = tell

    async def job(self, run: str) -> Job:
        if found := await self._queue.job(run):
            return found
        raise unknown(run)

    async def cancel(self, run: str, turn: str | None = None, force: bool = False) -> None:
        await self._queue.cancel(run, turn)
        self._host.check_soon()
        found = await self.run(run)
        if found.state == "finished" or (found.state == "failed" and not force):
            raise Conflict(f"run {run} has already {found.state}, so there is nothing to cancel")
        if found.state not in ("cancelled", "failed"):
            raise _overtaken(run, "cancelled")
        await self._outcomes.actors.confirm_cancelled([run], force)

    async def cancel_all(
        self,
        state: str | None,
        submitter: str | None,
        script: str | None,
        asked: float | None = None,
        team: str | None = None,
        force: bool = False,
    ) -> list[str]:
        if force and state:
            raise Conflict("--force cannot go with --state, since it is about runs that are cancelled: name the runs")
        cancelled = []
        if state in (None, "queued"):
            cancelled = await self.batches.stop_matching(submitter, script, asked, team)
        cancelled += await self._queue.cancel_all(state, submitter, script, asked, team)
        self._host.check_soon()
        # Not only those: this request may be a repeat, which finds them cancelled.
        matching = await self._queue.matching(["cancelled"], submitter, script, team)
        matching = cancelled if state == "queued" else matching
        await self._outcomes.actors.confirm_cancelled(matching, force)
        return cancelled

    async def delete(self, run: str, turn: str | None = None) -> None:
        """A run that is not there counts as deleted, since a request may come twice."""
        if (found := await self.store.run(run)) and found.state not in ("queued", "running"):
            await self._outcomes.actors.require_none(run, "deleted")
        for _ in range(_DELETE_TRIES):
            await self.cleanup.delete(run, turn)
            if (left := await self.store.run(run)) is None:
                return
            if turn not in (None, left.turn):
                raise _overtaken(run, "deleted")
            if (state := "queued" if await self.cleanup.awaits_turn(run) else left.state) in ("queued", "running"):
                raise Conflict(f"run {run} is {state}: stop it with `lookahead cancel`, then delete it")
            await asyncio.sleep(STOPPING_SECONDS / 4)
        raise Conflict(f"run {run} still has a call in flight, or its gateway is silent: delete it when that is over")

    def _stopping(self) -> set[str]:
        finishing = [member.report.finishing for member in self._peers.members if member.state != "dead"]
        finishing += (relay.beat.finishing for relay in self.relays.by_name.values())
        return {run for runs in (*finishing, *(runner.finishing for runner in self._fleet.runners)) for run in runs}

    async def place(self, run: str) -> int | None:
        return await self._queue.place(run)

    async def resume(
        self,
        run: str,
        epoch: int,
        entry: bytes | None = None,
        force: bool = False,
        turn: str | None = None,
        ticket: bytes | None = None,
    ) -> None:
        """Queue a run if it is still stopped at `epoch`. An `entry` for its trail settles the call that parked it.

        `ticket` tells a repeat of this request from another's, which has to be refused if it came second.
        """
        found = await self.run(run)
        row = None
        key = found.ending.park.key if found.ending and found.ending.park else None
        is_meant = found.epoch == epoch or key == LOST_RECORD  # A repeated request may find the run's next park.
        if entry is not None and is_meant and names_no_call(key) and trail.decode(entry).done:
            raise Conflict(cannot_be_done(run))
        if entry is not None and (found.state, found.epoch) == ("parked", epoch):
            await self._outcomes.fence(found, force)
        if entry is not None and key == LOST_RECORD:
            await self._queue.accept_lost_record(run, epoch, turn, ticket)  # That doubt is not in the trail.
        else:
            if entry is not None:
                saved = Record(await self.store.rows(run, [Kind.TRAIL])).trail
                if (found.state, found.epoch) == ("parked", epoch):
                    await self._reruns.warn_others(run, saved, entry)
                row = trail_row(Trail(len(saved), (entry,)))
            await self._queue.reopen(run, epoch, row and self.store.cipher.close_row(run, row), turn, ticket)
        self._peers.hurry()
        if ticket is None or (found := await self.run(run)).turn == ticket.hex():
            return
        if entry is not None or found.state not in ("queued", "running", "finished") or found.base > epoch:
            raise _overtaken(run, "resumed" if entry is None else "settled")

    async def retry(self, run: str, code: Job | None, env: Mapping[str, str], may_repeat: bool, waits: bool) -> str:
        """As `Reruns.retry`. It is safe to repeat, at any gateway."""
        new = await self._reruns.retry(run, code, env, may_repeat, waits)
        self._peers.hurry()
        return new

    def cores(self, running: int, queued: int) -> Cores:
        """Return the runners' cores, and how many this many runs need."""
        sample = [owned.attempt.witness.program for owned in self._host.owned.values() if owned.attempt]
        slots = {share.pool.quota: share.pool.total for share in self._peers.shares if share.pool.kind == "slots"}
        return cores_for(running, queued, self._fleet.runners, sample, slots)

    def nodes(self) -> list[dict[str, Any]]:
        """The gateways as the store last listed them, and the runners and relays that this gateway hears from."""
        states = {"deposed": "silent", "dead": "dead"}
        gateways = [
            {
                "name": member.report.name,
                "role": "gateway",
                "state": states.get(member.state, "draining" if member.report.draining else "live"),
                "running": member.report.running if member.state == "live" else 0,
                "capacity": None,
            }
            for member in sorted(self._peers.members, key=lambda member: member.state == "live")
        ]
        runners = [
            {
                "name": runner.name,
                "role": "runner",
                "state": "silent" if runner.silent else "draining" if runner.draining else "live",
                "running": runner.running,
                "capacity": runner.capacity,
                "zone": runner.zone,
            }
            for runner in self._fleet.runners
        ]
        relays = [
            {"name": relay.name, "role": "relay", "state": relay.state, "running": None, "capacity": None}
            for relay in self.relays.by_name.values()
            if relay.hello.secret
        ]
        # Of the lives of one node, show the live one.
        return list({node["name"]: node for node in gateways + relays + runners}.values())

    async def flights(self, run: str) -> list[Span]:
        """Return the spans of a run's calls in flight, if this gateway has the run."""
        owned = self._host.owned.get(run)
        return await owned.attempt.flights() if owned and owned.attempt else []

    def quotas(self) -> list[dict[str, Any]]:
        """For each limit of each quota: the live gateways' shares and demand, and who holds this gateway's slots."""
        gates = self.hub.gates
        return [
            {
                "name": share.pool.quota,
                "kind": share.pool.kind,
                "limit": share.pool.total,
                "cancellable": share.pool.cancellable,
                "gateways": [
                    {
                        "name": member.report.name,
                        "state": member.state,
                        "share": member.held.get(share.name, 0),
                        **member.report.wants[share.name]._asdict(),
                    }
                    for member in self._peers.members
                    if member.state == "live" and share.name in member.report.wants
                ],
                "own": {"share": share.held, **want_of(share.pool, gates[share.pool.quota].demand())._asdict()},
                "others": self._peers.shares_of_others(share.name),
                "phase": gates[share.pool.quota].quota.congestion.phase.value,
                "holders": gates[share.pool.quota].holders() if share.pool.kind == "slots" else [],
            }
            for share in self._peers.shares
        ]
