"""Ownership and shares under seeded schedules of faults, on a virtual clock.

Each gateway has the real state machines and a clock of its own, with an offset and a drift. The store is a model
of the rules in the store's functions, and the server counts calls whatever becomes of their gateway.
"""

import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lookahead.core.machine import Process
from lookahead.gateway.members import ownership
from lookahead.gateway.members.ownership import BEAT_SECONDS, Depose, Lease, Reclaim, Watch
from lookahead.gateway.members.shares import Share, divide, pools_of, want_of
from lookahead.quota.limit import Limit
from lookahead.quota.machine import Preempt, Quota, Start
from lookahead.store.members import Member, Report, Want

pytestmark = pytest.mark.quick

STEP = 0.1
LONGEST_CALL = 20.0
POOL = "slots:model"


class Store:
    def __init__(self):
        self.rows = {}
        self.deposed = []

    def beat(self, boot, number, report, bid):
        row = self.rows.setdefault(boot, Member(boot, "live", 0, 0, {}, report))
        if row.beat < number and row.state != "dead":
            share = min(row.held.get(POOL, 0), bid.keep)
            free = bid.total - sum(other.held.get(POOL, 0) for other in self.rows.values() if other is not row)
            held = {POOL: max(share, min(free, bid.ask))}
            self.rows[boot] = row._replace(state="live", beat=number, held=held, report=report)
        return list(self.rows.values())

    def carry_out(self, order):
        row = self.rows.get(order.boot)
        if row is None or (row.beat != order.beat and not (isinstance(order, Depose) and order.dead)):
            return
        if isinstance(order, Depose):
            self.deposed.append(order.boot)
            self.rows[order.boot] = row._replace(state="dead" if order.dead else "deposed", term=row.term + 1)
        elif isinstance(order, Reclaim):
            self.rows[order.boot] = row._replace(held={POOL: min(order.keep, row.held[POOL])})
        else:
            del self.rows[order.boot]


class Gateway:
    def __init__(self, world, boot):
        self.world, self.boot = world, boot
        self._offset, self._rate = world.random.uniform(-1e6, 1e6), world.random.uniform(0.98, 1.02)
        pools = pools_of({"model": world.limit})
        self.share, self.watch = Share(POOL, pools[POOL], boot), Watch(pools, LONGEST_CALL)
        self.lease, self.quota = Lease(self.now()), Quota(world.limit._replace(slots=0))
        self.paused_until = self.cut_until = self._next_beat = 0.0
        self._beats, self._beat, self._others = 0, None, []
        self.scripts = {}  # Each one's needed call, if it has one.
        self.served = 0

    def now(self):
        return self._offset + self.world.time * self._rate

    def step(self):
        world = self.world
        self.lease.tick(self.now())
        for call, (gateway, end) in list(world.calls.items()):
            if gateway is self and end <= world.time:
                self._release(call, hung_up=False)
        self._work()
        self._talk()
        for todo in self.quota.step(self.now()) if self.lease.valid(self.now()) else ():
            if isinstance(todo, Start):
                seconds = world.random.choice([0.3, 1.0, 2.0, world.random.uniform(0, LONGEST_CALL)])
                world.calls[todo.holder] = self, world.time + seconds
                world.waits_behind_guesses += todo.behind_guess
            elif isinstance(todo, Preempt):
                self._release(todo.holder, hung_up=True)

    def _release(self, call, hung_up):
        del self.world.calls[call]
        self.quota.release(call, self.now(), hung_up=hung_up)
        for script in [script for script, needed in self.scripts.items() if needed is call]:
            self.scripts[script] = None
            self.served += 1

    def _work(self):
        chance = self.world.random.random
        if len(self.scripts) < self.world.scripts and chance() < 0.05:
            self.scripts[script := str(chance())] = None
            self.quota.join(script)
        for script, needed in list(self.scripts.items()):
            if chance() < 0.05 and self.quota.demand(self.now()).guesses_waiting < 20:
                self.quota.guess(object(), script, self.now(), chance())
            if needed is None and script not in self.quota._joining and chance() < 0.3:
                self.scripts[script] = call = object()
                self.quota.need(call, script, self.now())

    def _plan(self):
        self.share.plan(want_of(self.share.pool, self.quota.demand(self.now())), self._others, self.now())
        self.quota.limit = self.share.apply(self.world.limit)
        self.quota.hold_guesses = self.share.hold_guesses

    def _talk(self):
        world = self.world
        self._plan()
        if self._beat is None and (world.time >= self._next_beat or self.share.pressing):
            self._beats += 1
            report = Report(self.boot, Process("", 0, ""), {POOL: self.share.want}, lease=self.lease.seconds)
            bid = self.share.bid(self.quota.demand(self.now()).busy)
            self._beat = self.now(), (self.boot, self._beats, report, bid), None
        elif self._beat and world.time >= max(self.cut_until, world.stalled_until):
            asked, statement, answer = self._beat
            if answer is not None:
                self._beat, self._next_beat = None, world.time + BEAT_SECONDS
                self._hear(asked, answer)
            elif world.random.random() < 0.1:  # The try is held up, and runs some time after the next.
                world.later(lambda: world.store.beat(*statement))
            else:
                self._beat = asked, statement, world.store.beat(*statement)

    def _hear(self, asked, members):
        world = self.world
        self._others = [member for member in members if member.boot != self.boot]
        self.share.confirm(next(member.held.get(POOL, 0) for member in members if member.boot == self.boot))
        self._plan()
        self.lease.renew(asked, self.now())
        for order in self.watch.observe(self._others, world.known_dead, self.now()):
            world.later(lambda order=order: world.store.carry_out(order))


class World:
    def __init__(self, seed, slots, gateways, scripts):
        self.random = random.Random(seed)
        self.limit, self.scripts = Limit(slots, cancellable=seed % 2 == 1), scripts
        self.time = self.stalled_until = 0.0
        self.store, self.calls, self.known_dead, self._later = Store(), {}, set(), []
        self.gateways = [Gateway(self, f"first{number}") for number in range(gateways)]
        self.peak = self.waits_behind_guesses = 0

    def later(self, action):
        self._later.append((self.time + self.random.choice([0, 0, 0, 3.0]), action))

    def run(self, seconds, faults=()):
        for _ in range(round(seconds / STEP)):
            self.time += STEP
            if faults and self.random.random() < STEP / 25:
                self.fault(self.random.choice(faults))
            due = [each for each in self._later if max(each[0], self.stalled_until) <= self.time]
            for each in due:
                self._later.remove(each)
                each[1]()
            for gateway in self.gateways:
                if self.time >= gateway.paused_until:
                    gateway.step()
            self.peak = max(self.peak, sum(end > self.time for _, end in self.calls.values()))

    def fault(self, kind):
        victim = self.random.choice(self.gateways)
        until = self.time + self.random.choice([1, 4, 8, 20, 35, 70, 120])
        if kind == "pause":
            victim.paused_until = until
        elif kind == "cut":
            victim.cut_until = until
        elif kind == "stall":
            self.stalled_until = until
            for gateway in self.gateways:  # They find the store again at different times.
                gateway.cut_until = max(gateway.cut_until, until + self.random.uniform(0, 4))
        else:
            self.gateways[self.gateways.index(victim)] = Gateway(self, f"{self.time}")
            if kind == "kill":  # As against a machine that vanishes, and whose connections nobody closes.
                self.known_dead.add(victim.boot)
                if self.limit.cancellable:
                    self.calls = {call: each for call, each in self.calls.items() if each[0] is not victim}


FAULTS = ["pause", "cut", "stall", "kill", "vanish"]


def faulty_world(seed):
    world = World(seed, slots=[1, 2, 3, 10, 40][seed % 5], gateways=3, scripts=1 + seed % 4)
    world.run(400, FAULTS)
    return world


@pytest.mark.parametrize("seed", range(20))
def test_the_quota_holds_through_faults_and_every_gateway_is_served_after_them(seed):
    world = faulty_world(seed)
    world.run(200)
    before = [gateway.served for gateway in world.gateways]
    world.run(200)
    assert world.peak <= world.limit.slots
    assert all(gateway.served > served for gateway, served in zip(world.gateways, before, strict=True))
    holders = {row.boot for row in world.store.rows.values() if row.held.get(POOL)}
    assert holders <= {gateway.boot for gateway in world.gateways}


@pytest.mark.parametrize(
    ("owner", "name", "bug"),
    [(Lease, "valid", lambda *_: True), (Watch, "_calls_end", lambda *_: float("-inf")), (ownership, "DRIFT", 0.5)],
)
def test_the_schedules_catch_planted_bugs(monkeypatch, owner, name, bug):
    monkeypatch.setattr(owner, name, bug)
    assert any((world := faulty_world(seed)).peak > world.limit.slots for seed in range(20))


@pytest.mark.parametrize("seed", range(6))
def test_store_stalls_alone_depose_nobody(seed):
    world = World(seed, slots=10, gateways=4, scripts=1)
    world.run(600, ["stall"])
    assert world.store.deposed == []


@pytest.mark.parametrize("seed", range(6))
def test_with_a_seat_for_each_script_no_needed_call_waits_behind_a_guess(seed):
    world = World(seed, slots=40, gateways=3, scripts=4)
    world.run(300)
    assert (world.waits_behind_guesses, world.peak > 30) == (0, True)


@pytest.mark.parametrize("seed", range(20))
def test_as_scripts_come_to_outnumber_slots_no_needed_call_waits_while_any_guess_runs(seed):
    world = World(seed, slots=40, gateways=3, scripts=20)
    guessed = 0
    for _ in range(round(120 / STEP)):
        world.run(STEP)
        demands = [gateway.quota.demand(gateway.now()) for gateway in world.gateways]
        guessing, waiting = sum(each.guessing for each in demands), sum(each.waiting for each in demands)
        assert not (guessing and waiting)
        guessed = max(guessed, guessing)
    assert guessed > 5 and sum(each.seats for each in demands) == 60 and world.peak == 40


def test_gateways_that_begin_to_wait_together_agree_who_goes_first():
    [(name, pool)] = pools_of({"model": Limit(tokens=100)}).items()
    shares = {boot: Share(name, pool, boot) for boot in "ab"}
    heard = {}
    for second in range(1, 4):
        for boot, share in shares.items():
            others = [member for member in heard.values() if member.boot != boot]
            share.plan(Want(100, 100, 100, waited=second, scripts=1, lump=80), others, second)
        heard = {
            boot: Member(boot, "live", second, 0, {}, Report(boot, None, {name: shares[boot].want})) for boot in shares
        }
    assert (shares["a"].target, shares["b"].target) == (90, 10)


def test_a_silent_gateway_is_deposed_within_seconds():
    world = World(0, slots=10, gateways=2, scripts=1)
    world.run(20)
    world.gateways[0].paused_until = float("inf")
    world.run(10)
    assert world.store.rows["first0"].state == "deposed"


@pytest.mark.parametrize(("runners", "beats", "deposed_at"), [("ab", False, 3), ("a", False, 10), ("ab", True, None)])
def test_a_gateway_that_neither_the_store_nor_runners_hear_is_deposed_sooner(runners, beats, deposed_at):
    """The watcher has only just found the store, so silence alone counts from the fifth second."""
    watch, report = Watch({}, 30), Report("other", Process("", 0, ""), {})

    def is_deposed(step):
        for runner in runners:
            watch.doubt("other", runner, step / 2)
        return watch.observe([Member("other", "live", step * beats, 0, {}, report)], (), step / 2)

    assert next((step / 2 for step in range(60) if is_deposed(step)), None) == deposed_at


def test_a_slot_that_is_held_for_a_lost_runner_is_not_reported_as_a_long_call():
    quota = Quota(Limit(4))
    quota.need("call", "run", 0.0)
    quota.step(0.0)
    quota.lose_sight("call")
    assert (quota.demand(50.0).busy, quota.demand(50.0).longest_call) == (1, 0)
    quota.release("call", 60.0)
    assert (quota.demand(60.0).busy, quota.demand(60.0).longest_call) == (0, 0)


def test_a_lost_gateways_share_waits_for_a_call_that_had_already_outlasted_the_stated_longest():
    world = World(0, slots=1, gateways=2, scripts=0)
    lost, other = world.gateways
    lost.quota.need(call := object(), "script", lost.now())
    while call not in world.calls:
        world.run(STEP)
    world.calls[call] = lost, world.time + 10 * LONGEST_CALL
    world.run(5 * LONGEST_CALL)
    lost.paused_until, world.scripts = float("inf"), 1
    world.run(10 * LONGEST_CALL)
    assert world.peak == 1 and other.served


@pytest.mark.parametrize("fault", ["kill", "vanish"])
@pytest.mark.parametrize("slots", [2, 10, 200])
def test_a_lost_gateway_keeps_slots_for_calls_far_longer_than_any_before(fault, slots):
    world = World(0, slots=slots, gateways=2, scripts=0)
    lost, other = world.gateways
    other.watch = Watch(pools_of({"model": world.limit}), LONGEST_CALL, slowest_call=10 * LONGEST_CALL)
    calls = [object() for _ in range(slots)]
    for call in calls:
        lost.quota.need(call, "script", lost.now())
    while not world.calls:
        world.run(STEP)
    for call in list(world.calls)[: {2: 1, 10: 2, 200: 4}[slots]]:
        world.calls[call] = lost, world.time + 10 * LONGEST_CALL
    world.gateways.remove(lost)
    world.known_dead |= {lost.boot} if fault == "kill" else set()
    for _ in range(slots * 100):
        other.quota.need(object(), "script", other.now())
    world.run(4 * LONGEST_CALL)
    assert other.share.held >= slots // 2
    world.run(10 * LONGEST_CALL)
    assert world.peak == other.share.held == slots


def test_lost_gateways_together_keep_no_more_than_one_would():
    watch = Watch(pools_of({"model": Limit(4)}), LONGEST_CALL, slowest_call=600)
    lost = [Member(boot, "dead", 1, 1, {POOL: 2}, Report(boot, None, {})) for boot in "ab"]
    assert watch.observe(lost, (), 0) == []
    assert watch.observe(lost, (), 2 * LONGEST_CALL) == [Reclaim("b", 1, POOL, 0)]


@pytest.mark.parametrize(("setting", "seconds"), [(None, 15), (60, 60)])
def test_a_silent_gateways_share_is_kept_for_the_lease_that_it_has_declared(setting, seconds):
    lease, watch = Lease(0.0, setting), Watch(pools_of({"model": Limit(4)}), LONGEST_CALL)
    lease.renew(0.0, 0.0)
    assert next(second for second in range(100) if lease.tick(second) or not lease.valid(second)) == seconds
    watch.observe([lost := Member("a", "deposed", 1, 1, {POOL: 2}, Report("a", None, {}, lease=lease.seconds))], (), 0)
    assert watch.waits(lost, POOL, 0)[0] == (seconds + LONGEST_CALL) * ownership.DRIFT


def test_a_lease_outlasts_a_failover_but_not_a_pause():
    lease = Lease(0.0, 30.0)
    lease.renew(0.0, 0.0)
    for second in range(26):
        lease.tick(second)
    assert lease.valid(25.0)
    lease.renew(25.0, 25.0)
    assert not lease.valid(31.0)
    lease.renew(25.0, 31.0)  # The answer to a beat from before the pause.
    assert not lease.valid(31.0)
    lease.renew(31.0, 31.1)
    assert lease.valid(31.1)


@given(st.integers(0, 200), st.lists(st.lists(st.integers(0, 100), min_size=3, max_size=3), min_size=1, max_size=6))
def test_no_guess_gets_a_slot_while_a_needed_call_or_seat_lacks_one(total, levels):
    wants = {str(n): Want(*sorted(three), scripts=three[0]) for n, three in enumerate(levels)}
    _, parts = divide(total, wants)
    assert min(total, sum(want.guesses for want in wants.values())) <= sum(parts.values()) <= total
    for level in ("needed", "seats"):
        if any(parts[name] < getattr(want, level) for name, want in wants.items()):
            assert all(parts[name] <= getattr(want, level) for name, want in wants.items())
