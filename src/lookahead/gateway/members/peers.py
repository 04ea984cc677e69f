"""This gateway's beat: it renews the lease, moves the shares, and acts on what it sees of the other gateways."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any, Protocol

from lookahead.calls.hub import Hub
from lookahead.calls.ledger import Audit, Ledger
from lookahead.core import wire
from lookahead.core.config import Config, Quota
from lookahead.core.lag import Lag
from lookahead.core.machine import Process
from lookahead.core.presence import LOOK_SECONDS
from lookahead.gateway.members.lookout import Lookout
from lookahead.gateway.members.ownership import BEAT_SECONDS, Depose, Forget, Lease, Reclaim, Watch
from lookahead.gateway.members.shares import Share, plan_quota, pools_of, want_of
from lookahead.quota.congestion import Signal
from lookahead.quota.footprint import EVERY_KEY
from lookahead.quota.limit import SLOWEST_SECONDS, limits_of
from lookahead.quota.machine import COOLING, MOVING_SECONDS
from lookahead.quota.rates import WINDOW
from lookahead.store.members import Bid, Member, Members, Report
from lookahead.store.postgres import WRITE_LANES, PostgresStore

log = logging.getLogger(__name__)

_GAP_SECONDS = 0.008  # Between hurried beats, for each gateway: the whole cluster makes at most 125 a second.
_WAKE_SECONDS = 0.1
_LATE_SECONDS, _MOVED_SECONDS = 2.0, 12.0  # Between these lengths of a gateway's silence, its runs are expected.
_MOST_ROOM = 1000
_CLOCK = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)  # Goes on while the machine sleeps.


def now() -> float:
    return time.clock_gettime(_CLOCK)


def _signals_of(member: Member, silence: float) -> dict[str, Signal]:
    """All that still holds of a lost gateway is that, for a while, its guesses count against the providers' limits."""
    signals = {name: Signal(*fields[: len(Signal._fields)]) for name, fields in member.report.signals}
    if member.state == "live" and member.report.draining:  # Its runs come here, and their own count under any key.
        return {name: it._replace(surplus=(EVERY_KEY,)) if it.surplus else it for name, it in signals.items()}
    if member.state == "live":
        return signals
    return {
        name: Signal(guessed=True, quiet=silence) for name, it in signals.items() if it.guessed and silence < WINDOW
    }


class Tenant(Protocol):
    """What the beat needs from the part of the gateway that hosts runs."""

    draining: bool

    def counts(self) -> tuple[int, tuple[str, ...]]: ...
    def spare(self, enough: int) -> int: ...
    def hear_queue(self, queued: int, gateways: int) -> None: ...
    def expect_moved_runs(self, count: int) -> None: ...
    async def reconcile(self) -> None: ...


class Peers:
    def __init__(self, store: PostgresStore, name: str, boot: str, config: Config) -> None:
        self._name, self.boot, longest = name, boot, config.longest_call_seconds
        self._members = Members(store.primary, boot)
        self._process = Process.current()
        self._address = next(((it.host, it.ports["channel"]) for it in config.nodes if it.name == name), None)
        self._lookout, self.lag = Lookout(), Lag()
        self._watch = Watch({}, longest, SLOWEST_SECONDS)
        self._lease, self._longest_call = Lease(now(), config.lease_seconds), longest
        self._stirred, self._hurried = asyncio.Event(), False
        self._term = 0
        self._woke_others = 0.0
        self.shares: list[Share] = []
        self.weights: dict[str, float] = {}  # Of the teams. It is changed in place.
        self.quotas: dict[str, tuple[Any, ...]] = {}  # As runners are told them. It is changed in place.
        self.hub = Hub(store, {}, self.leased, lambda quota: self._stirred.set(), WRITE_LANES)
        self.hub.upstream.ready, self.hub.contact.hurry = self._until_leased, self.hurry
        self.hub.on_news, self.hub.on_doubt = self._spread_news, self._confer
        self.hub.longest_call = longest
        self.hub.ledger = self._ledger = Ledger()
        self.couriers = self.hub.couriers
        self._audit = Audit(self.couriers, self._members.close_ledger)
        self._has_news = False
        self._dead: set[str] = set()  # Those of the others whose process has certainly ended.
        self._beaten = asyncio.Event()
        self._listeners: list[asyncio.Future[None]] = []  # They wait for the next beat to begin and end.
        self.members: list[Member] = []
        self._others: list[Member] = []
        self._failing: set[str] = set()  # Those of the others whose runs may be about to move.
        self._obey(config.quota_revision, config.quotas)
        self._plan()

    def _obey(self, revision: int, quotas: Mapping[str, Quota]) -> None:
        """Take up these quotas. Each share keeps what it holds, and the next plans move it to its new size."""
        self._quota_revision = revision
        self.quotas.clear()
        self.quotas.update({name: tuple(quota) for name, quota in quotas.items()})
        self._limits = limits_of(
            {name: quota.slots for name, quota in quotas.items() if quota.slots},
            {name: quota.rates for name, quota in quotas.items() if any(quota.rates)},
            [name for name, quota in quotas.items() if quota.cancellable],
        )
        pools, before = pools_of(self._limits), {share.name: share for share in self.shares}
        self.shares = [before.get(name) or Share(name, pool, self.boot) for name, pool in pools.items()]
        for share in self.shares:
            share.pool = pools[share.name]
        self._watch.set_pools(pools)
        self.hub.declare(self._limits)

    def leased(self) -> bool:
        return self._lease.valid(now())

    async def _until_leased(self) -> None:
        while not self.leased():
            await asyncio.sleep(BEAT_SECONDS / 10)

    def takers(self) -> list[Member]:
        """The other gateways that could take over a run."""
        return [other for other in self._others if other.state == "live" and not other.report.draining]

    @property
    def leads(self) -> bool:
        """Whether the upkeep that one gateway does for all falls to this one."""
        return all(other.boot > self.boot for other in self.takers())

    def shares_of_others(self, pool: str) -> dict[str, tuple[int, float | None, float | None]]:
        """By boot, what each holds of a pool, and for a lost one the seconds until most and all of that is freed."""
        holders = (other for other in self._others if other.held.get(pool))
        return {other.boot: (other.held[pool], *self._watch.waits(other, pool, now())) for other in holders}

    def doubt(self, boot: str, runner: str) -> None:
        self._watch.doubt(boot, runner, now())

    def hurry(self) -> None:
        """Beat as soon as possible."""
        self._hurried = True
        self._stirred.set()

    def _spread_news(self) -> None:
        self._has_news = True
        self.hurry()

    async def _confer(self) -> None:
        self._listeners.append(heard := asyncio.get_running_loop().create_future())
        self.hurry()
        await asyncio.wait([heard], timeout=BEAT_SECONDS)

    async def tick(self) -> None:
        while True:
            self._lease.tick(now())
            if self._lease.forfeit(now(), self._longest_call):
                self.hub.call_off()
            await asyncio.sleep(BEAT_SECONDS / 2)

    async def look_out(self) -> None:
        """Watch for other gateways to be gone, and beat at once when one is. Only a committed beat can depose it."""
        at = now()
        with contextlib.closing(self._lookout):
            while True:
                slept = now()
                await asyncio.sleep(LOOK_SECONDS)
                # A late gateway cannot tell a stalled store from its own delay, so that time starts no knocks.
                at = now() if now() - slept < 2 * LOOK_SECONDS else max(at, self._watch.read_at)
                self._lookout.look(self._others, partial(self._watch.silence, now=at))
                if self._lookout.absent():
                    self.hurry()

    async def keep_ledger(self) -> None:
        await self._ledger.keep(
            lambda: [share.pool.quota for share in self.shares if share.pool.kind == "slots"],
            lambda bounds: self._members.write_ledger(self._term, bounds),
        )

    async def run(self, tenant: Tenant) -> None:
        due = 0.0
        while True:
            self._stirred.clear()
            began = now()
            self._plan()
            if self._hurried or began >= due or any(share.pressing for share in self.shares):
                self._hurried, due = False, began + BEAT_SECONDS
                await self.beat(tenant)
            await asyncio.sleep(began + min(BEAT_SECONDS, _GAP_SECONDS * len(self.members)) - now())
            if not any(share.pressing or share.owing for share in self.shares):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(due - now()):
                        await self._stirred.wait()

    async def beat(self, tenant: Tenant) -> None:
        asked = now()
        self._plan()
        bids = {share.name: share.bid(self._busy(share)) for share in self.shares}
        wake = asked - self._woke_others > _WAKE_SECONDS and any(share.short for share in self.shares)
        has_news, listeners, self._has_news, self._listeners = self._has_news, self._listeners, False, []
        self.members, queued = await self._members.beat(self._report(tenant), bids, wake)
        self.hub.store_lead = self._members.clock_lead
        self._others = [member for member in self.members if member.boot != self.boot]
        self._failing = {other.boot for other in self._others if self._is_failing(other)}
        signals = {other.boot: _signals_of(other, self._watch.silence(other, now())) for other in self._others}
        self.hub.hear(self.boot, signals)
        for listener in listeners:
            listener.set_result(None)
        if has_news:
            await self._members.wake_others()
        [me] = [member for member in self.members if member.boot == self.boot]
        newer = self._members.newer_quotas
        for share in self.shares:
            held = me.held.get(share.name, 0)
            share.confirm(min(held, share.held) if newer else held)  # What a bid has won under an old size is void.
        if newer:
            log.info("the store has newer quotas than this gateway, which now obeys them: %s", newer[1])
            self._obey(newer[0], {name: wire.fit(Quota, fields) for name, fields in newer[1].items()})
            self.hurry()
        self._plan()
        if wake and any(share.short for share in self.shares):
            self._woke_others = asked
        if me.term != self._term:
            log.warning("the other gateways gave up on this one, and took over its runs")
            self.hub.contact.deposed_at = time.monotonic()
            self._lease.end(now())
            await tenant.reconcile()
            self._term = me.term
        self.hub.contact.beaten(now() - asked)
        was_leased = self.leased()
        self._lease.renew(asked, now())
        if not was_leased:
            self.hurry()
            self.hub.reopen()
        running = [member.report.running for member in self.members if member.state == "live"]
        going = self._failing.difference(other.boot for other in self.takers())
        # A report is a beat old, so it may lack the last runs.
        tenant.expect_moved_runs(sum(other.report.running + 1 for other in self._others if other.boot in going))
        tenant.hear_queue(queued, len(running))
        self.hub.saver.gateways = len(running)
        for pool in (share.pool for share in self.shares if share.pool.kind == "slots"):
            self.hub.gates[pool.quota].quota.backlog.note_queue(queued, sum(running), pool.total, max(1, len(running)))
        self._dead = {other.boot for other in self._others if other.report.process.seen_dead_by(self._process)}
        self._watch.note_calls(me, now())
        self._watch.observe_beats(self._others, now(), self._lookout.absent())
        self._beaten.set()

    async def tend_lost(self) -> None:
        """Act on what each beat shows of the other gateways. No number of lost ones delays this gateway's own beat."""
        while True:
            await self._beaten.wait()
            self._beaten.clear()
            others = self._others
            lost = [other for other in others if other.state != "live" and any(other.held.values())]
            self._watch.accounts = await self._audit.accounts(lost, self._longest_call)
            if orders := self._watch.judge(others, self._dead, now()):
                await self._carry_out(orders)
                self._beaten.clear()  # A beat meanwhile may not show what has just been done.

    async def leave(self, tenant: Tenant) -> None:
        """Give back all that is not in use. No call may start after this."""
        await asyncio.sleep(2 * COOLING)
        given_up = now() + MOVING_SECONDS
        while now() < given_up and any(gate.quota.is_resting() for gate in self.hub.gates.values()):
            await asyncio.sleep(COOLING)
        self._lease = Lease(now())
        bids = {share.name: Bid(min(share.held, self._busy(share)), 0, share.pool.total) for share in self.shares}
        await self._members.beat(self._report(tenant), bids, wake=False)
        await self._members.leave()

    def _is_failing(self, other: Member) -> bool:
        """Tell whether another gateway is draining, is late with its beat, or has only just been given up on."""
        silence = self._watch.silence(other, now())
        return silence < _MOVED_SECONDS and (silence > _LATE_SECONDS or other.state != "live" or other.report.draining)

    def _report(self, tenant: Tenant) -> Report:
        (running, finishing), room = tenant.counts(), tenant.spare(_MOST_ROOM)
        wants = {share.name: share.want for share in self.shares}
        signals = tuple((name, tuple(signal)) for name, signal in self.hub.signals().items())
        report = Report(self._name, self._process, wants, self._term, finishing, running, tenant.draining, room)
        report = report._replace(address=self._address, lag=self.lag.to_report, lease=self._lease.seconds)
        return report._replace(signals=signals, quota_revision=self._quota_revision)

    def _busy(self, share: Share) -> int:
        return want_of(share.pool, self.hub.gates[share.pool.quota].demand()).busy

    def _plan(self) -> None:
        for quota, limit in self._limits.items():
            shares = [share for share in self.shares if share.pool.quota == quota]
            plan_quota(self.hub.gates[quota], limit, shares, self.weights, self._others, now(), self._failing)

    async def _carry_out(self, orders: Sequence[Depose | Reclaim | Forget]) -> None:
        """All gateways have the same orders when the store is at its slowest, so a whole zone takes one statement."""
        keeps: defaultdict[tuple[str, int], dict[str, int]] = defaultdict(dict)
        if deposals := [order for order in orders if isinstance(order, Depose)]:
            for boot, _, is_dead in deposals:
                log.warning("%s is %s: queueing its runs", boot, "dead" if is_dead else "silent")
            await self._members.depose_all(deposals)
            await self._members.wake_others()  # Or this one would claim most of those runs before they knew.
        for order in orders:
            if isinstance(order, Reclaim):
                log.info("freeing the share of %s that %s held, all but %d", order.pool, order.boot, order.keep)
                keeps[order.boot, order.beat][order.pool] = order.keep
            elif isinstance(order, Forget):
                await self._members.forget(*order)
        if keeps:
            await self._members.reclaim(keeps)
        if deposals:  # Slots come free for as long as lost calls end, and a beat for each would start the next round.
            self.hurry()
