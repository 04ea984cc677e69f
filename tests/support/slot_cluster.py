"""Gateways with the real gates, shares and admission, between models of scripts, a store and a provider.

It has no sessions, so thousands of slots are cheap. It is made for the virtual clock of `support.virtual`.
"""

import asyncio
import contextlib
import math
import random
import time
from collections import defaultdict, deque
from itertools import count
from types import SimpleNamespace
from typing import NamedTuple

from lookahead.calls.gate import Gate
from lookahead.gateway.members.ownership import BEAT_SECONDS
from lookahead.gateway.members.shares import Share, plan_quota, pools_of
from lookahead.gateway.runs.admission import Admission
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import Limit
from lookahead.store.members import Member, Report
from lookahead.store.turns import Line

POOL = "slots:model"
COMMIT_SECONDS, LOOK_SECONDS = 0.02, 0.25


class Shape(NamedTuple):
    """A program. Each stage has some other work, a call that nobody foresaw, and a fan that is guessed beside it."""

    name: str
    stages: int
    fan: int = 0
    wrong: int = 0  # Doubtful guesses in each stage, which are dropped at its end.
    other_seconds: float = 0.0  # For each stage, on average.
    lead: int = 1  # Unforeseen calls before each fan, which is known from the first of them.
    seconds: float = 6.5  # The median of a call. They range from 2 to 30 s.
    spread: float = 0.6


class Call:
    def __init__(self, run, seconds):
        self.owner, self.run, self.key, self.seconds = run, run.name, "", seconds
        self.started = self.took = self.gate = None
        self.is_guess, self.done = False, asyncio.Event()

    def admit(self, waited, behind_guess):
        cluster, self.gate = self.owner.cluster, self.owner.gate
        self.started, self.owner.longest_wait = time.monotonic(), max(self.owner.longest_wait, waited)
        self.owner.first_call = min(self.owner.first_call, self.started - self.owner.submitted)
        cluster.waits_behind_guesses += [waited] * behind_guess
        self.took = seconds = self.seconds * cluster.slowdown
        cluster.at_server, cluster.slot_seconds = cluster.at_server + 1, cluster.slot_seconds + seconds
        assert cluster.at_server <= cluster.limit.slots
        self._end = asyncio.get_running_loop().call_later(seconds, self._land)
        self.owner.flying.add(self)

    def _land(self, hung_up=False):
        self.owner.cluster.at_server -= 1
        if self in self.owner.flying:
            self.owner.flying.remove(self)
            self.release(hung_up=hung_up, tokens=None if hung_up else 0)
            if hung_up:
                self.started = None
            else:
                self.done.set()

    def release(self, **how):
        gate, self.gate, self.is_guess = self.gate or self.owner.gate, None, False
        gate.quota.release(self, gate.now(), **how)
        gate.stir()

    def preempt(self):
        self._end.cancel()
        self._land(hung_up=True)
        self.propose(self._odds, self._number)

    def propose(self, odds, number):
        run, self.is_guess, self._odds, self._number = self.owner, True, odds, number
        run.gate.quota.guess(self, run.name, run.gate.now(), odds, 0, run.owner, number)

    def drop(self):
        if self.is_guess and self.started is None:
            self.release()
        elif self.is_guess and self.owner.cluster.limit.cancellable:
            self._end.cancel()
            self._land(hung_up=True)
        elif self.is_guess:
            self.gate.quota.abandon(self)


class Run:
    def __init__(self, cluster, name, shape, team):
        self.cluster, self.name, self.shape, self.owner = cluster, name, shape, Owner("", shape.name, 0, team)
        self.submitted, self.first_call, self.ended = time.monotonic(), math.inf, math.inf
        self.longest_wait = self.in_order = 0.0
        self.awaited = None  # Its needed call.
        self.flying, self._calls, self._stage, self._quotas = set(), [], 0, set()

    @property
    def took(self):
        return self.ended - self.submitted

    def start(self, gateway):
        self.gateway, self.gate, self._began = gateway, gateway.gate, time.monotonic()
        gateway.runs.add(self)
        gateway.admission.expect(self, gateway.admission.programs[self.shape.name], self.owner.team)
        self._task = asyncio.create_task(self._play())

    async def _play(self, is_new=True, after=0.0):
        if after:
            await asyncio.sleep(after)
        seated = self.gate.join(self.name, self.owner)
        await asyncio.wait([seated], timeout=0.25)
        self.gateway.admission.started(self, self._quotas)
        await asyncio.sleep(0.1)
        self._quotas.add("model")
        if is_new:
            await asyncio.wait([seated], timeout=5)
        while self._stage < self.shape.stages:
            await self._play_stage(random.Random(f"{self.name} {self._stage}"))
            self._stage += 1
        self.ended = time.monotonic()
        self.gate.leave(self.name)
        self.gateway.admission.forget(self)
        self.gateway.runs.remove(self)
        self.gateway.admission.programs[self.shape.name].note_gain(self.in_order - (self.ended - self._began))

    async def _play_stage(self, dice):
        shape = self.shape
        other = dice.uniform(0, 2 * shape.other_seconds) * bool(self._stage)
        await asyncio.sleep(other)
        used = shape.lead + shape.fan
        times = [
            min(30, max(2, shape.seconds * dice.lognormvariate(0, shape.spread))) for _ in range(used + shape.wrong)
        ]
        self._calls = calls = [Call(self, seconds) for seconds in times]
        for number, call in enumerate(calls[shape.lead :], shape.lead):
            call.propose(1.0 if number < used else 0.5, number)
        for call in calls[:used]:
            if not call.done.is_set():
                await self._ask(call)
                await asyncio.sleep(min(2, 0.15 * dice.lognormvariate(0, 0.8)))  # Its way back, and a save.
            self.cluster.calls += 1
        for call in calls[used:]:
            call.drop()
        self.in_order += other + sum(call.took for call in calls[:used])

    async def _ask(self, call):
        if call.started is not None:
            call.gate.quota.promote(call)
        else:
            call.drop()
            self.gate.quota.need(call, self.name, self.gate.now(), 0, self.owner)
        call.is_guess, self.awaited = False, call
        self.gate.stir()
        await call.done.wait()

    def lose_runner(self, longest, after=0.0):
        """Resume it `after` a while. Its calls go on unseen, and keep their slots until `longest` seconds old."""
        self._task.cancel()
        waiting = self.gate.quota.holders() if self._calls else ()
        for call in self._calls:
            if call.started is None and call in waiting:
                call.release()
        for call in self.flying:
            call.gate.quota.lose_sight(call)
            asyncio.get_running_loop().call_at(call.started + longest, call.release)
        self.flying = set()
        self.gate.leave(self.name)
        self._task = asyncio.create_task(self._play(False, after))

    def move(self, gateway):
        """Go on at another gateway. Its calls in flight keep the old one's slots, and the others line up again."""
        holders = self.gate.quota.holders() if self._calls else ()
        waiting = [(call, call.is_guess) for call in self._calls if call.started is None and call in holders]
        for call, _ in waiting:
            call.release()
        self.gate.leave(self.name)
        self.gateway.runs.remove(self)
        self.gateway, self.gate = gateway, gateway.gate
        gateway.runs.add(self)
        self.gate.join(self.name, self.owner)
        for call, is_guess in waiting:
            if is_guess:
                call.propose(call._odds, call._number)
            else:
                self.gate.quota.need(call, self.name, self.gate.now(), 0, self.owner)


class Gateway:
    def __init__(self, cluster, boot):
        self.cluster, self.boot, self.runs, self._has_heard = cluster, boot, set(), False
        self.stirred, self.is_hurried, self._others = asyncio.Event(), False, []
        self.gate = Gate(cluster.limit._replace(slots=0), lambda: True, self.stirred.set)
        self.share = Share(POOL, pools_of({"model": cluster.limit})[POOL], boot)
        hub = SimpleNamespace(gates={"model": self.gate}, store_lead=0.0)
        self._peers = SimpleNamespace(members=[], shares=[self.share], hub=hub, weights=cluster.weights)
        self.admission, self._woke_others = Admission(self._peers, boot), 0.0

    def _plan(self):
        plan_quota(self.gate, self.cluster.limit, [self.share], self.cluster.weights, self._others, time.monotonic())

    async def beat(self):
        """As `Peers.run` does."""
        due, share = 0.0, self.share
        await asyncio.sleep(random.Random(self.boot).uniform(0, BEAT_SECONDS))
        while True:
            self.stirred.clear()
            began = time.monotonic()
            self._plan()
            if self.is_hurried or began >= due or share.pressing:
                self.is_hurried, due = False, began + BEAT_SECONDS - 1e-6
                await self._renew(began)
            await asyncio.sleep(began + self.cluster.gap - time.monotonic())
            if not (share.pressing or share.owing):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(due + 1e-6 - time.monotonic()):
                        await self.stirred.wait()

    async def _renew(self, asked):
        share, rows = self.share, self.cluster.rows
        bid, wakes = share.bid(self.gate.demand().busy), share.short and asked - self._woke_others > 0.1
        others = [row for row in rows.values() if row.boot != self.boot]
        held = max(bid.keep, min(bid.ask, bid.total - sum(row.held[POOL] for row in others)))
        report = Report(self.boot, None, {POOL: share.want}, running=len(self.runs), room=1000)
        rows[self.boot] = me = Member(self.boot, "live", 0, 0, {POOL: held}, report)
        self.cluster.beats += 1
        await asyncio.sleep(COMMIT_SECONDS)
        self._others, self._peers.members = others, [*others, me]
        share.confirm(held)
        self._plan()
        self._has_heard = self.cluster.queued > 0
        self.gate.quota.backlog.note_queue(self.cluster.queued, self.cluster.live, bid.total, len(rows))
        if wakes and held < bid.ask:
            self._woke_others = asked
            for other in self.cluster.gateways:
                other.is_hurried = True
                other.stirred.set()

    async def claim(self):
        cluster = self.cluster
        while True:
            await asyncio.sleep(0.1)
            has_heard = self._has_heard or cluster.queued < 10
            if most := has_heard * min(200, -(-cluster.queued // len(cluster.gateways))):
                for line, runs in self.admission.deal(cluster.lines(), most).items():
                    for _ in range(runs):
                        cluster.queues[line.team, line.program].popleft().start(self)


class Look(NamedTuple):
    at: float
    live: int
    queued: int
    busy: int
    empty_seats: int
    guesses_waiting: int


class Cluster:
    def __init__(self, slots, gateways, cancellable=False, weights=None, seed=0, gap=None):
        """`gap` is the least time between one gateway's beats."""
        self.limit, self.weights, self.gap = (
            Limit(slots, cancellable=cancellable),
            weights or {},
            gap or 0.008 * gateways,
        )
        self.rows, self.queues, self.runs, self.looks, self.waits_behind_guesses = {}, defaultdict(deque), [], [], []
        self.at_server = self.calls = self.beats = 0
        self.slowdown, self.slot_seconds, self.dice = 1.0, 0.0, random.Random(seed)
        self._names = (f"{seed}-{number}" for number in count())
        self.gateways = [Gateway(self, f"gateway{number:02}") for number in range(gateways)]
        self._tasks = [asyncio.create_task(self._look())]
        for each in self.gateways:
            each.tasks = [asyncio.create_task(work()) for work in (each.beat, each.claim)]

    queued = property(lambda self: sum(map(len, self.queues.values())))
    live = property(lambda self: sum(len(gateway.runs) for gateway in self.gateways))

    def lines(self):
        running = defaultdict(int)
        for run in (run for gateway in self.gateways for run in gateway.runs):
            running[run.owner.team, run.shape.name] += 1
        return [
            Line(0, "", name, len(runs), 0, running[team, name], runs[0].submitted if runs else 0.0, team)
            for (team, name), runs in self.queues.items()
            if runs or running[team, name]
        ]

    def submit(self, shape, team="", is_batch=False):
        self.runs.append(run := Run(self, next(self._names), shape, team))
        gateway, queue = self.dice.choice(self.gateways), self.queues[team, shape.name]
        if not (is_batch or self.queued) and gateway.admission.has_room(shape.name, 0):
            run.start(gateway)
        else:
            queue.append(run)
        return run

    async def arrive(self, rate, shapes, seconds, team=""):
        """Submit runs of these shapes at random, so many a second. Return them."""
        runs, until = [], time.monotonic() + seconds
        dice = random.Random(self.dice.random())
        while time.monotonic() < until:
            runs.append(self.submit(dice.choice(shapes), team))
            await asyncio.sleep(dice.expovariate(rate))
        return runs

    async def finish(self, runs):
        while any(run.ended == math.inf for run in runs):
            await asyncio.sleep(1)
            tasks = [task for each in self.gateways for task in (*each.tasks, *(run._task for run in each.runs))]
            for task in self._tasks + tasks:
                assert not task.done(), task.exception()

    def lose_zone(self, longest, lease, restart):
        """Lose a third of the gateways and of the runners, which is noticed at once. Return the runs that restart.

        They do so after `restart` seconds. A lost gateway's slots are freed as the calls in them end, but those of lost
        runners only after the `lease` and the `longest` call.
        """
        runs = [run for run in self.runs if any(run in each.runs for each in self.gateways)]
        lost, self.gateways = self.gateways[::3], [each for n, each in enumerate(self.gateways) if n % 3]
        restarted = self.dice.sample(runs, len(runs) // 3)
        unheard = {each: sum(len(run.flying) for run in restarted if run.gateway is each) for each in lost}
        for run in restarted:
            run.lose_runner(longest * (run.gateway not in lost), restart)
        for run in (run for run in runs if run.gateway in lost):
            run.move(self.dice.choice(self.gateways))
        for gateway in lost:
            for task in gateway.tasks:
                task.cancel()
            self._tasks.append(asyncio.create_task(self._reclaim(gateway, unheard[gateway], lease + longest)))
        return restarted

    async def _reclaim(self, gateway, unheard, seconds):
        row, until = self.rows[gateway.boot], time.monotonic() + seconds
        while True:
            held = gateway.gate.demand().busy + (time.monotonic() < until) * unheard * 5 // 4  # As a ledger's bounds.
            self.rows[gateway.boot] = row = row._replace(state="silent", held={POOL: min(row.held[POOL], held)})
            await asyncio.sleep(BEAT_SECONDS)

    async def _look(self):
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            demands = [gateway.gate.demand() for gateway in self.gateways]
            empty = sum(max(0, it.empty_seats - it.waiting) for it in demands)
            waiting = sum(it.guesses_waiting for it in demands)
            self.looks.append(Look(time.monotonic(), self.live, self.queued, self.at_server, empty, waiting))
