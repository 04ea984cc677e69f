"""The quota's state machine, against a model of the server, on a virtual clock."""

import itertools
import random

import pytest

from lookahead.core.errors import UsageError
from lookahead.quota.limit import Limit, limits_of, parse_quotas
from lookahead.quota.machine import COOLING, GUESS_BURST, GUESSES_A_SECOND, Preempt, Quota, Seated, Start, State
from lookahead.quota.rates import WINDOW

pytestmark = pytest.mark.quick


def started(todo):
    return [item.holder for item in todo if isinstance(item, Start)]


def seated(limit, *runs):
    quota = Quota(limit)
    for run in runs:
        quota.join(run)
    assert quota.step(0) == [Seated(run) for run in runs]
    return quota


class World:
    """Scripts that do random things, and a server that is slow to notice a hang-up, or never does."""

    def __init__(self, seed, limit, resize=False):
        self.rng, self.quota, self.resize = random.Random(seed), Quota(limit), resize
        self.now, self.names = 0.0, iter(range(10**9))
        self.joining, self.needs, self.guesses = set(), {}, {}  # Each seated run's needed call, and its guesses.
        self.running, self.ghosts, self.sent, self.tokens = {}, [], [], {}
        self.starts = []

    def tick(self):
        self.now += self.rng.expovariate(20)
        for holder in [holder for holder, ends in self.running.items() if ends <= self.now]:
            del self.running[holder]
            self.quota.release(holder, self.now, tokens=self.tokens[holder])
            self.needs = {run: None if need == holder else need for run, need in self.needs.items()}
            self.guesses.pop(holder, None)
        self.act()
        for todo in self.quota.step(self.now):
            self.obey(todo)
        self.check()

    def act(self):
        rng, quota, roll = self.rng, self.quota, self.rng.random()
        run = rng.choice(list(self.needs)) if self.needs else None
        mine = [holder for holder, owner in self.guesses.items() if owner == run]
        if run is None or roll < 0.04:
            if len(self.needs) + len(self.joining) < 6:
                self.joining.add(name := f"run{next(self.names)}")
                quota.join(name)
        elif roll < 0.07 and self.needs[run] is None:
            for holder in mine:
                self.drop(holder)
            del self.needs[run]
            quota.leave(run)
        elif roll < 0.35 and self.needs[run] is None:
            quota.reached(self.now)
            flying = [holder for holder in mine if holder in self.running]
            if flying and rng.random() < 0.5:
                del self.guesses[flying[0]]
                self.needs[run] = flying[0]
                quota.promote(flying[0])
            else:
                self.needs[run] = holder = self.new()
                quota.need(holder, run, self.now, self.tokens[holder])
        elif roll < 0.8:
            self.guesses[holder := self.new()] = run
            quota.guess(holder, run, self.now, rng.random(), self.tokens[holder])
        elif roll < 0.88 and mine:
            quota.rank(rng.choice(mine), rng.random())
        elif roll < 0.98 and mine:
            self.drop(rng.choice(mine))
        elif self.resize:
            quota.limit = quota.limit._replace(slots=rng.randint(0, 12))
            quota.hold_guesses = rng.random() < 0.3

    def new(self):
        self.tokens[holder := next(self.names)] = self.rng.randint(50, 150)
        return holder

    def drop(self, holder):
        del self.guesses[holder]
        if holder not in self.running:
            self.quota.release(holder, self.now)
        elif self.quota.limit.cancellable:
            self.ghosts.append(min(self.running.pop(holder), self.now + self.rng.uniform(0, COOLING)))
            self.quota.release(holder, self.now, hung_up=True)
        else:
            self.quota.abandon(holder)

    def obey(self, todo):
        limit = self.quota.limit
        if isinstance(todo, Seated):
            self.joining.remove(todo.run)
            self.needs[todo.run] = None
        elif isinstance(todo, Preempt):
            assert limit.cancellable
            self.drop(todo.holder)
        else:
            self.running[todo.holder] = self.now + self.rng.uniform(1, 3)
            self.ghosts = [ends for ends in self.ghosts if ends > self.now]
            self.sent = [sent for sent in self.sent if sent[0] > self.now - 60] + [(self.now, self.tokens[todo.holder])]
            assert limit.slots is None or len(self.running) + len(self.ghosts) <= limit.slots
            assert limit.requests is None or len(self.sent) <= limit.requests
            assert limit.tokens is None or sum(tokens for _, tokens in self.sent) <= limit.tokens
            if todo.holder in self.guesses:
                assert not self.quota.hold_guesses and not self.joining
                assert all(need is None or need in self.running for need in self.needs.values())
            self.starts.append((todo, todo.holder in self.guesses))

    def check(self):
        states, demand = list(self.quota.holders().values()), self.quota.demand(self.now)
        assert demand.needed == states.count(State.NEEDED)
        assert demand.waiting == states.count(State.ASKING)
        assert demand.guesses_waiting == states.count(State.HOPING)
        assert demand.busy == demand.needed + demand.guessing >= len(self.running)
        assert demand.seats == len(self.needs) == demand.needed + demand.empty_seats

    def wind_down(self):
        for holder in self.quota.holders():
            self.quota.release(holder, self.now)
        for run in (*self.needs, *self.joining):
            self.quota.leave(run)
        assert self.quota.step(self.now + COOLING) == []
        assert not any(self.quota.demand(self.now + WINDOW)[:-1])


@pytest.mark.parametrize("cancellable", [False, True])
@pytest.mark.parametrize("slots", [1, 3, 10])
def test_no_needed_call_waits_behind_a_guess_and_the_server_stays_within_its_quota(slots, cancellable):
    for seed in range(12):
        world = World(seed, Limit(slots, cancellable=cancellable))
        for _ in range(1500):
            world.tick()
            if len(world.needs) <= slots:
                assert not world.quota.demand(world.now).waiting
        assert not any(start.behind_guess for start, _ in world.starts)
        assert slots < 10 or any(guess for _, guess in world.starts)
        world.wind_down()


@pytest.mark.parametrize("cancellable", [False, True])
def test_a_share_that_keeps_changing_is_never_overdrawn(cancellable):
    for seed in range(20):
        world = World(seed, Limit(8, cancellable=cancellable), resize=True)
        for _ in range(1500):
            world.tick()
        world.wind_down()


@pytest.mark.parametrize("limit", [Limit(requests=400), Limit(tokens=40_000), Limit(20, 400, 40_000, True)])
def test_guesses_leave_needed_calls_their_part_of_a_rate(limit):
    for seed in range(6):
        world = World(seed, limit)
        for _ in range(5000):
            world.tick()
        assert any(guess for _, guess in world.starts)
        assert not any(start.waited for start, _ in world.starts)
        world.wind_down()


def test_a_needed_call_past_the_rate_goes_when_the_window_moves():
    quota = seated(Limit(requests=1), "a")
    quota.need(1, "a", 0)
    assert started(quota.step(0)) == [1]
    quota.release(1, 1, tokens=0)
    quota.need(2, "a", 1)
    assert quota.step(1) == [] and quota.wake_at(1) == WINDOW
    assert quota.step(WINDOW) == [Start(2, WINDOW - 1, False)]


def test_reported_tokens_count_and_an_outsize_call_goes_alone():
    quota = seated(Limit(tokens=1000), "a")
    quota.need(1, "a", 0, tokens=100)
    quota.step(0)
    quota.release(1, 1, tokens=950)
    quota.need(2, "a", 1, tokens=5000)
    assert quota.step(1) == []
    assert started(quota.step(WINDOW)) == [2]


def test_a_call_larger_than_a_share_waits_for_a_larger_share():
    quota = seated(Limit(tokens=1000, partial=("tokens",)), "a")
    quota.need(1, "a", 0, tokens=1500)
    assert quota.step(0) == [] and quota.demand(0).rates["tokens"].lump == 1500
    quota.limit = Limit(tokens=1500, partial=("tokens",))
    assert started(quota.step(1)) == [1]


def test_guesses_go_by_odds_then_by_the_age_of_their_run():
    quota = seated(Limit(5), "old", "young")
    for holder, run, odds in [("a", "young", 0.5), ("b", "old", 0.5), ("c", "young", 0.9), ("d", "old", 0.1)]:
        quota.guess(holder, run, 0, odds)
    assert started(quota.step(0)) == ["c", "b", "a"]


def test_a_new_run_preempts_the_worst_guess_and_waits_out_the_hang_up():
    quota = seated(Limit(3, cancellable=True), "a")
    quota.guess("likely", "a", 0, 0.9)
    quota.guess("unlikely", "a", 0, 0.2)
    quota.step(0)
    quota.join("b")
    assert quota.step(1) == [Preempt("unlikely")]
    quota.release("unlikely", 1, hung_up=True)
    assert quota.step(1) == []
    assert quota.step(quota.wake_at(1)) == [Seated("b")]


def test_runs_beyond_the_seats_start_and_queue_in_order():
    quota = seated(Limit(1), "a", "b", "c")
    quota.guess("guess", "a", 0, 1.0)
    for run in "abc":
        quota.need(run, run, 0)
    for now, run in enumerate("abc"):
        assert quota.step(now) == [Start(run, now, False)]
        quota.release(run, now + 1)
    assert quota.step(3) == []


def test_a_resumed_run_whose_needed_call_is_still_in_flight_waits_for_no_guess():
    quota = seated(Limit(3), "resumed")
    quota.need("call", "resumed", 0)
    quota.guess("one", "resumed", 0, 1.0)
    quota.guess("two", "resumed", 0, 1.0)
    assert started(quota.step(0)) == ["call", "one", "two"]
    quota.leave("resumed")
    quota.join("new")
    quota.join("resumed")
    assert quota.step(1) == [Seated("resumed")]


def test_a_seat_grows_with_the_threads_of_its_script():
    quota = seated(Limit(4), "a")
    for holder in range(3):
        quota.need(holder, "a", 0)
    quota.step(0)
    for holder in range(3):
        quota.release(holder, 1)
        quota.guess(f"guess{holder}", "a", 1, 1.0)
    assert started(quota.step(1)) == ["guess0"]


def test_a_wait_behind_a_guess_is_reported_as_one():
    quota = seated(Limit(2), "a")
    quota.guess("guess", "a", 0, 1.0)
    quota.step(0)
    quota.need("first", "a", 0)
    quota.need("second", "a", 0)
    assert quota.step(0) == [Start("first")]
    quota.release("guess", 2)
    assert quota.step(2) == [Start("second", 2, True)]


def test_flags():
    slots, rates = parse_quotas(["model=16, 600rpm", "model=90000TPM", "search=4", "embed=5rpm"])
    assert limits_of(slots, rates, ["search", "other"]) == {
        "model": Limit(16, 600, 90000),
        "search": Limit(4, cancellable=True),
        "embed": Limit(requests=5),
    }


@pytest.mark.parametrize("flag", ["model", "model=", "=4", "model=0", "model=-1", "model=1.5", "model=4rps", "m=1,"])
def test_a_wrong_flag_shows_the_right_form(flag):
    with pytest.raises(UsageError, match="NAME=N"):
        parse_quotas([flag])


@pytest.mark.parametrize("load", [0.3, 0.8])
def test_under_a_rate_a_stream_of_runs_is_not_held_up_by_guesses(load):
    """Each script makes 16 calls of half a second, and wants three wrong guesses beside each right one."""
    quota, rng = Quota(Limit(requests=3000), newcomers=2), random.Random(1)
    arrives, born, at, ends, done, early = 0.0, {}, {}, {}, set(), 0
    for tick in range(4000):
        now = tick / 20
        while arrives <= now:
            quota.join(run := str(len(born)))
            born[run], arrives = now, arrives + rng.expovariate(load * 50 / 16)
        for holder in [holder for holder, end in ends.items() if end <= now]:
            del ends[holder]
            done.add(holder)
            quota.release(holder, now, tokens=0)
        for run in [run for run, step in at.items() if step < 0 or (run, step, 0) in done]:
            at[run] += 1
            for wrong in [(run, at[run] - 1, arm) for arm in (1, 2, 3) if at[run]]:
                if wrong not in ends and wrong not in done:
                    quota.release(wrong, now)
            if at[run] == 16:
                del at[run]
                quota.leave(run)
                continue
            quota.reached(now)
            if (holder := (run, at[run], 0)) in ends:
                quota.promote(holder)
            elif holder not in done:
                quota.release(holder, now)
                quota.need(holder, run, now)
        for todo in quota.step(now):
            if isinstance(todo, Seated):
                assert now == born[todo.run]
                at[todo.run] = -1
                for step, arm in itertools.product(range(16), range(4)):
                    quota.guess((todo.run, step, arm), todo.run, now, 0.25)
            else:
                assert not todo.waited
                ends[todo.holder] = now + 0.5
                early += todo.holder[2] > 0
    assert early > (1000 if load < 0.5 else 0)


def test_a_wave_of_guesses_is_spread_out_and_holds_up_no_needed_call():
    quota = seated(Limit(5000), "run")
    for n in range(GUESS_BURST + GUESSES_A_SECOND):
        quota.guess(n, "run", 10, 1.0)
    assert len(started(quota.step(10))) == pytest.approx(GUESS_BURST, abs=1)
    quota.need("needed", "run", 10)
    assert started(quota.step(10)) == ["needed"]
    now = 10
    while wake := quota.wake_at(now):
        quota.step(now := wake)
    assert now == pytest.approx(11, abs=0.02) and not quota.is_short()


def test_congestion_has_no_guess_hung_up_on_whose_answer_is_stored():
    quota = seated(Limit(), "a")
    for holder in range(4):
        quota.guess(holder, "a", 0, 1.0, is_stored=holder < 2)
    assert len(started(quota.step(0))) == 4
    quota.need("needed", "a", 1)
    quota.step(1)
    quota.congestion.relied_on("a", 1, 0)
    quota.congestion.refused("needed", 1, 1)
    quota.release("needed", 1)
    assert quota.step(1) == [Preempt(2)]
