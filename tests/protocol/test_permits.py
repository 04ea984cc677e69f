"""Overload only queues: seeded loads on a virtual clock, with CPU and commits that take time.

The gateways have the real `Host`, `Strain`, `Permits`, `Turns` and `Watch`, and share one core, on which work moves
the clock. The store, runners, relays and scripts are models. Each live run costs a little even while it waits.
"""

import asyncio
import random
from collections import Counter, deque
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from support.virtual import run_virtually

from lookahead.core.effort import Effort, Gauge, typical
from lookahead.core.job import Job
from lookahead.gateway.members.ownership import BEAT_SECONDS, Watch
from lookahead.gateway.runs.admission import Admission
from lookahead.gateway.runs.host import Host
from lookahead.gateway.runs.moves import room_at_ease
from lookahead.gateway.runs.permits import LEAST, LEAST_GUESSING, ON_TRUST, Permits, Reading
from lookahead.gateway.runs.strain import Strain
from lookahead.store.members import Member, Report, Want
from lookahead.store.queue import Claim, Crashes
from lookahead.store.turns import Line, Turns

pytestmark = pytest.mark.quick

FAN, JOB = 5, Job("bundle", "script.py")
CAPACITY = 4  # Runs a second, about, when one part has the cost of `BOTTLENECKS`.
BOTTLENECKS = {
    "cpu": dict(call_cpu=0.03),
    "store": dict(row_seconds=0.04),
    "runners": dict(runner_cpu=0.035),
    "relays": dict(relay_cpu=0.035),
}


class Nodes:
    """Runners or relays, which have cores of their own. A call costs them some turns, and each live run costs too."""

    def __init__(self, world, call_cpu):
        self._world, self._call_cpu, self._free_at, self._worked = world, call_cpu, 0.0, 0.0
        self.effort, self._task = Effort(), asyncio.create_task(self._report())

    def _work(self, seconds):
        now = self._world.loop.time()
        self._free_at, self._worked = max(self._free_at, now) + seconds, self._worked + seconds
        return self._free_at - now

    async def carry(self):
        for _ in range(4 * bool(self._call_cpu)):
            await asyncio.sleep(self._work(self._call_cpu / 4))

    async def _report(self):
        while self._call_cpu:
            await asyncio.sleep(0.5)
            late = self._work(0.5 * self._world.live * self._call_cpu / 100)
            self.effort, self._worked = Effort(min(1.0, self._worked / 0.5), late / 0.08), 0.0


class Script:
    """A call that nobody foresaw, and then a fan that is guessed unless its gateway has paused that."""

    def __init__(self, gateway):
        self._gateway, self._may_guess, self._fan, self._left = gateway, True, [], 0

    def allow_guesses(self, is_allowed):
        self._may_guess = is_allowed
        self._guess()

    def _guess(self):
        while self._left and self._may_guess:
            self._ask()

    def _ask(self):
        self._left -= 1
        self._fan.append(asyncio.create_task(self._gateway.call()))

    async def play(self):
        await self._gateway.call()
        self._left = FAN
        self._guess()
        for number in range(FAN):
            if len(self._fan) == number:
                self._ask()
            await self._fan[number]


class Gateway(Host):
    def __init__(self, world, name):
        self.world, self.name, self._unsaved = world, name, deque()
        hub = SimpleNamespace(gates={}, counters=Counter(), saver=SimpleNamespace(oldest_wait=self._oldest_wait))
        fleet, turns = SimpleNamespace(room=lambda enough: enough), Turns()
        admission = MagicMock(deal=lambda lines, most, places=None: turns.deal(lines, most), expect=lambda *_: None)
        admission.forget, admission.programs = lambda _: None, {JOB.program: None}
        admission.backlog = lambda: (0.0, False)
        tenancy = SimpleNamespace(is_shared=False, open_lines=list, places=lambda *_: None)
        queue = SimpleNamespace(claim=world.claim, sweep=AsyncMock())
        super().__init__(queue, hub, fleet, admission, tenancy, {}, None, asyncio.create_task)
        self.strain = Strain(Gauge(world.loop.time, lambda: (world.computed, 0.0)))
        self.reconcile = AsyncMock()
        watching = self.strain.watch(self, lambda: (world.runners.effort, world.relays.effort))
        self.duties = [asyncio.create_task(it) for it in (self.run(), watching, self._beat())]

    def _oldest_wait(self):
        return self.world.loop.time() - self._unsaved[0] if self._unsaved else 0.0

    async def _keep(self, owned):
        owned.attempt = Script(self)
        self.world.compute(self.world.call_cpu)
        await owned.attempt.play()
        self.world.finished += 1

    async def call(self):
        world = self.world
        await asyncio.sleep(world.slowdown * world.dice.uniform(2, 8))
        await world.relays.carry()
        await world.runners.carry()
        world.compute(world.call_cpu)
        self._unsaved.append(world.loop.time())
        await world.save()
        self._unsaved.popleft()
        self._hub.counters["calls_needed"] += 1

    async def _beat(self):
        world, watch = self.world, Watch({}, 30)
        while True:
            await world.commit()
            world.beats[self.name] += 1
            rows = [Member(name, "live", beat, 0, {}, Report(name, None, {})) for name, beat in world.beats.items()]
            await world.commit()
            world.deposed += watch.observe([row for row in rows if row.boot != self.name], (), world.loop.time())
            world.compute(world.run_cpu * BEAT_SECONDS * len(self.owned))
            self.expect_moved_runs(world.lost)
            self.hear_queue(world.queued + world.moved, len(world.beats))
            await asyncio.sleep(BEAT_SECONDS)


class World:
    def __init__(
        self, seed, gateways=2, call_cpu=0.0005, row_seconds=0.0001, run_cpu=0.0005, runner_cpu=0, relay_cpu=0
    ):
        self.loop, self.dice = asyncio.get_running_loop(), random.Random(seed)
        self.call_cpu, self.row_seconds, self.run_cpu, self.slowdown = call_cpu, row_seconds, run_cpu, 1
        self.queued = self.lost = self.moved = self.finished = self.claimed = self.most_live = 0
        self.computed = self.disk_free_at = 0.0
        self.beats, self.deposed = Counter(), []
        self.runners, self.relays = Nodes(self, runner_cpu), Nodes(self, relay_cpu)
        self.gateways = [Gateway(self, f"gateway{number}") for number in range(gateways)]

    @property
    def live(self):
        return sum(len(gateway.owned) for gateway in self.gateways)

    def compute(self, seconds):
        self.loop.now += seconds
        self.computed += seconds

    async def commit(self):
        for _ in range(3):  # Each round trip waits for a turn of the event loop.
            await asyncio.sleep(0.002)

    async def save(self):
        self.disk_free_at = max(self.disk_free_at, self.loop.time()) + self.row_seconds
        await asyncio.sleep(self.disk_free_at - self.loop.time())
        await self.commit()

    async def claim(self, most, deal):
        await self.commit()
        count = deal([Line(0, "", JOB.program, self.queued + self.moved, self.moved, self.live)], most).total()
        moved = min(count, self.moved)
        self.moved, self.queued, self.claimed = self.moved - moved, self.queued - count + moved, self.claimed + count
        return [Claim(f"run{self.claimed - number}", 1, JOB, {}, Crashes()) for number in range(count)]

    async def offer(self, rate, seconds):
        """Return how many runs finish a second meanwhile."""
        began, before, self.most_live = self.loop.time(), self.finished, self.live
        arrival = began
        while self.loop.time() < began + seconds:
            await asyncio.sleep(0.25)
            while rate and arrival < self.loop.time():
                self.queued, arrival = self.queued + 1, arrival + self.dice.expovariate(rate)
            self.most_live = max(self.most_live, self.live)
        assert not any(duty.done() and duty.result() for gateway in self.gateways for duty in gateway.duties)
        return (self.finished - before) / (self.loop.time() - began)


def virtually(test):
    """Return what `test` makes of a world that is built from the given settings."""

    def run(*arguments, **settings):
        async def main():
            return await test(World(*arguments, **settings))

        return run_virtually(main())

    return run


@pytest.mark.parametrize(
    ("bottleneck", "seed"), [("cpu", 0), ("cpu", 1), ("store", 0), ("store", 1), ("runners", 0), ("relays", 1)]
)
def test_three_times_the_load_finishes_nearly_the_best_rate_in_level_memory_and_then_drains(bottleneck, seed):
    async def goodput(world, load):
        await world.offer(load * CAPACITY, 90)
        return await world.offer(load * CAPACITY, 120)

    async def overload(world):
        rate, most_live = await goodput(world, 3), world.most_live
        assert world.queued > 1000
        await world.offer(3 * CAPACITY, 60)
        assert world.most_live < 1.25 * most_live < 500
        await world.offer(0, 1.2 * (world.queued + world.live) / rate)
        assert (world.queued, world.live, world.deposed) == (0, 0, [])
        return rate

    costs = BOTTLENECKS[bottleneck]
    best = max(virtually(lambda world, load=load: goodput(world, load))(seed, **costs) for load in (0.9, 1.2))
    assert virtually(overload)(seed, **costs) >= 0.9 * best > 0.75 * CAPACITY


def test_an_idle_cluster_starts_a_burst_at_once_and_a_batch_soon_has_a_thousand_going():
    async def burst(world):
        await world.offer(0, 5)
        world.queued = 200
        await world.offer(0, 1)
        assert world.live == 200
        world.queued = 20_000
        await world.offer(0, 20)
        assert world.live > 1000

    virtually(burst)(0, gateways=1, call_cpu=0.0001, row_seconds=0.0, run_cpu=0.0)


def test_a_fresh_cluster_takes_its_full_load_without_a_queue():
    """A twelfth of 160,000 runs an hour, at a twelfth of 24 gateways. Every node ends up over half busy."""

    async def ramp(world):
        world.slowdown = 10
        for _ in range(40):
            await world.offer(3.7, 5)
            assert world.queued < 8
        assert world.live > 420 and world.runners.effort.busy > 0.4

    virtually(ramp)(0, call_cpu=0.012, runner_cpu=0.022, relay_cpu=0.022)


def test_one_late_node_among_others_holds_back_no_run():
    late, well = Effort(1.0, 30.0), Effort(0.2, 0.0)
    assert (typical([]), typical([late, well]), typical([late, well, late])) == (Effort(), well, late)


@pytest.mark.parametrize(("strain", "taken"), [(0.0, 1), (1.0, 0)])
def test_anothers_run_does_not_wait_for_a_batch_to_show_its_cost(strain, taken):
    async def overtake(world):
        async def claim(most, deal):
            batch = Line(0, "batch", JOB.program, world.queued, 0, world.live)
            dealt.update(got := deal([batch, Line(0, "other", JOB.program, 5, 0, dealt.total())], most))
            return [Claim("other", 1, JOB, {}, Crashes())] * got.total()

        [gateway], dealt = world.gateways, Counter()
        world.slowdown, world.queued = 100, 1000
        await world.offer(0, 10)
        assert gateway.spare(1) == 0
        gateway._queue.claim, gateway.strain.permits.observe = claim, lambda _: None
        gateway.strain.permits.strain = strain
        await world.offer(0, 3)
        assert dealt.total() == dealt[Line(0, "other", JOB.program, 5, 0, 0)] == taken

    virtually(overtake)(0, gateways=1)


@pytest.mark.parametrize("fault", ["the provider is slow", "the store stalls"])
def test_a_lull_lets_in_no_more_runs(fault):
    async def lull(world):
        await world.offer(3 * CAPACITY, 120)
        await world.offer(3 * CAPACITY, 60)
        before = world.most_live
        if fault == "the provider is slow":
            world.slowdown = 10
        else:
            world.disk_free_at = world.loop.time() + 60
        await world.offer(3 * CAPACITY, 60)
        assert world.most_live < 1.25 * before

    virtually(lull)(0, **BOTTLENECKS["cpu"])


def test_full_gateways_take_the_runs_of_a_lost_one_at_once_and_no_new_ones_with_them():
    async def lose(world):
        await world.offer(3 * CAPACITY, 120)
        world.lost, world.moved, claimed = 100, 100, world.claimed
        await world.offer(0, 1.5)
        assert world.moved == 0 and world.claimed - claimed < 120
        assert all(gateway.spare(1) == 0 for gateway in world.gateways)

    virtually(lose)(0, **BOTTLENECKS["store"])


def test_the_newest_runs_of_the_largest_team_are_the_first_to_stop_guessing():
    async def ration(world):
        [gateway] = world.gateways
        teams = ["batch"] * 30 + ["small"] * 2
        for number, team in enumerate(teams):
            job = SimpleNamespace(program=JOB.program, team=team)
            gateway._adopt(Claim(f"run{number}", 1, job, {}, Crashes()))
        await asyncio.sleep(0)
        for allowed, paused in (20, [0] * 18 + [1] * 12 + [0] * 2), (20, None), (32, [0] * 32):
            gateway.strain.permits.guessing = lambda runs, allowed=allowed: allowed
            gateway.ration_guesses()
            assert paused in (None, [not attempt._may_guess for attempt in gateway.attempts()])

    virtually(ration)(0, gateways=1)


def test_a_slow_gateway_keeps_its_runs_when_most_others_are_slow_or_full_too():
    fresh = Report("", None, {}, room=LEAST)
    slow, full = fresh._replace(lag=0.3), fresh._replace(running=60, room=5)
    assert room_at_ease([fresh, fresh, slow]) == 2 * LEAST
    assert room_at_ease([fresh, slow, full]) == 0


def after(permits, seconds, runs, pace=0.2, **load):
    for _ in range(2 * seconds):
        permits.observe(Reading(0.5, runs, round(0.5 * pace * runs), **load))
    return permits


@pytest.mark.parametrize(
    ("busy", "strain", "most"),
    [
        (0.0, 0.0, 800 + ON_TRUST),
        (0.45, 0.0, 800 + ON_TRUST / 2),
        (1.0, 0.0, 500),
        (1.0, 0.5, 450),
        (0.0, 0.5, 600 + ON_TRUST / 2),
        (1.0, 1.0, 400),
        (1, 3, 200),
    ],
)
def test_room_follows_the_time_to_spare(busy, strain, most):
    assert after(Permits(), 120, 400, busy=busy, strain=strain).most == pytest.approx(most, abs=1)


def test_runs_that_have_finished_nothing_earn_no_permits_but_do_not_shut_others_out_for_good():
    permits = after(Permits(), 1, 0)
    assert permits.room(0) == ON_TRUST
    assert after(permits, 30, ON_TRUST, pace=0).room(ON_TRUST) == 0
    assert after(permits, 30, ON_TRUST, pace=0).room(ON_TRUST) > 0


@pytest.mark.parametrize(("busy", "room"), [(1.0, 0), (0.0, 400 + ON_TRUST)])
def test_waiting_guesses_keep_new_runs_from_a_full_core_but_not_from_an_idle_one(busy, room):
    assert after(Permits(), 120, 400, busy=busy, backlog=2.0).room(400) == pytest.approx(room, abs=1)


@pytest.mark.parametrize(
    ("store_strain", "backlog", "most"),
    [(0.5, 7, 300), (0.1, 7, 928), (0.5, 0.1, 450)],
    ids=["both", "guesses", "store"],
)
def test_the_bound_falls_when_guesses_pile_up_beside_a_busy_store(store_strain, backlog, most):
    assert after(Permits(), 120, 400, store_strain=store_strain, backlog=backlog).most == pytest.approx(most, abs=1)


@pytest.mark.parametrize(
    ("backlog", "others_full", "room"), [(7, True, LEAST), (0, True, ON_TRUST), (7, False, ON_TRUST)]
)
def test_a_gateway_that_comes_back_to_a_swamped_cluster_takes_nothing_on_trust(backlog, others_full, room):
    assert after(Permits(), 1, 0, backlog=backlog, others_full=others_full).room(0) == room


@pytest.mark.parametrize("backlog", [0, 2])
def test_a_store_that_is_always_slow_does_not_count_as_busy(backlog):
    permits = Permits()
    for _ in range(120):
        after(permits, 1, int(permits.most), store_strain=0.3, backlog=backlog)
    assert permits.most > 1000 and permits.is_at_ease


def test_a_wide_fan_in_a_small_quota_is_no_backlog_for_all():
    wants = Want(seats=1, guesses=508, guessing=7, busy=8), Want(seats=400, guesses=992, guessing=592, busy=992)
    shares = [SimpleNamespace(name="", pool=SimpleNamespace(kind="slots"), want=want) for want in wants]
    assert Admission(SimpleNamespace(shares=shares, members=[]), "").backlog() == (0.016, False)


def test_a_lull_is_seen_soon_after_the_first_calls_have_ended():
    permits = after(Permits(), 15, 40, pace=0.4, busy=1.0, strain=0.9)
    assert after(permits, 20, 40, pace=0.15).room(40) < 20


@pytest.mark.parametrize("pace", [0, 0.1])
@pytest.mark.parametrize(
    ("programs", "has_room"),
    [({"quick": 40, "slow": 290}, True), ({"quick": 330}, True), ({"slow": 40}, True), ({"quick": 40}, False)],
    ids=["a batch joins them", "one of their own program does", "another program follows", "the provider is slow"],
)
def test_the_pace_of_quick_runs_does_not_keep_slower_ones_out_for_minutes(programs, has_room, pace):
    busy = 1.0 if sum(programs.values()) == 40 else 0.0
    permits = after(Permits(), 60, 40, pace=5, busy=busy, strain=busy, programs={"quick": 40})
    runs, most = sum(programs.values()), permits.most
    assert after(permits, 30, runs, pace=pace, programs=programs).most < 1.1 * most
    assert (after(permits, 15, runs, pace=pace, programs=programs).most > most + 100) == has_room


def test_a_slow_store_never_raises_the_bound():
    permits = after(Permits(), 60, 100, busy=1.0, strain=0.9)
    bounds = [permits.most] + [after(permits, 1, 300, store_strain=1.0).most for _ in range(100)]
    assert bounds == sorted(bounds, reverse=True)


def test_guesses_are_shed_before_new_runs_and_some_runs_always_go_on():
    permits = after(Permits(), 60, 400, busy=1.0, strain=0.9)
    assert permits.guessing(400) < 400 and permits.room(400) > 0
    after(permits, 30, 400, busy=1.0, strain=100)
    assert (permits.guessing(400), permits.room(400)) == (LEAST_GUESSING, 0)
    assert after(permits, 60, 1, busy=1.0, strain=100).room(1) == LEAST - 1
    assert after(permits, 60, 1).room(1) > 0.9 * ON_TRUST
