"""When guesses may borrow the seat of a live run, on a virtual clock."""

import random

import pytest

from lookahead.quota.limit import Limit
from lookahead.quota.machine import COOLING, LONGEST_GUESS, Preempt, Quota, Start

pytestmark = pytest.mark.quick

TICK = 0.05
LONGEST = 30.0


class Crowd:
    """Runs that have each made one call, beside a run whose guesses take every slot that they can get."""

    def __init__(self, slots, runs, cancellable, guess_seconds=LONGEST):
        self.quota, self.now = Quota(Limit(slots, cancellable=cancellable)), 0.0
        self.runs, self.waits, self._ends, self._guess_seconds = [f"run{n}" for n in range(runs)], [], {}, guess_seconds
        self._is_guessing = False
        for run in *self.runs, "wide":
            self.quota.join(run)
        self.call(*self.runs)
        self.play(0.5)
        self._is_guessing = True
        self.waits.clear()

    @property
    def guessing(self):
        return self.quota.demand(self.now).guessing

    def call(self, *runs):
        for run in runs:
            self.quota.need((run, self.now), run, self.now)

    def play(self, seconds):
        quota = self.quota
        for _ in range(round(seconds / TICK)):
            for holder in [holder for holder, end in self._ends.items() if end <= self.now]:
                del self._ends[holder]
                quota.release(holder, self.now, tokens=0)
            for _ in range(100 - quota.demand(self.now).guesses_waiting if self._is_guessing else 0):
                quota.guess(object(), "wide", self.now, 1.0)
            for todo in quota.step(self.now):
                if isinstance(todo, Preempt):
                    del self._ends[todo.holder]
                    quota.release(todo.holder, self.now, hung_up=True)
                elif isinstance(todo, Start) and isinstance(todo.holder, tuple):
                    self._ends[todo.holder] = self.now + TICK
                    self.waits.append(todo.waited)
                elif isinstance(todo, Start):
                    self._ends[todo.holder] = self.now + self._guess_seconds
            self.now += TICK


@pytest.mark.parametrize(
    ("cancellable", "guess_seconds"), [(True, 1000), (False, LONGEST), (False, 700), (False, 10**6)]
)
def test_sleepers_lend_their_seats_and_all_wake_at_once_to_free_slots(cancellable, guess_seconds):
    crowd = Crowd(21, 20, cancellable, guess_seconds)
    for run in crowd.runs:
        crowd.quota.sleep(run, crowd.now + 800, LONGEST)
    crowd.play(1)
    assert crowd.guessing == 20
    crowd.play(799)
    crowd.call(*crowd.runs)
    crowd.play(1)
    assert crowd.waits == [0] * 20


def test_a_sleep_that_a_guess_could_outlast_lends_nothing():
    crowd = Crowd(21, 20, cancellable=False)
    for run in crowd.runs:
        crowd.quota.sleep(run, crowd.now + LONGEST_GUESS, LONGEST)
    crowd.play(10)
    assert crowd.guessing == 0


def test_a_sleeper_that_calls_early_has_its_seat_from_then_on():
    crowd = Crowd(3, 2, cancellable=True)
    for run in crowd.runs:
        crowd.quota.sleep(run, 3600, LONGEST)
    crowd.play(1)
    crowd.call("run0")
    crowd.play(1)
    assert crowd.guessing == 1 and crowd.waits[0] <= COOLING + 2 * TICK


@pytest.mark.parametrize("cancellable", [True, False])
def test_silent_runs_that_all_call_at_once_wait_for_nothing(cancellable):
    crowd = Crowd(101, 90, cancellable)
    crowd.play(10)
    assert crowd.guessing == 10
    crowd.call(*crowd.runs)
    crowd.play(1)
    assert crowd.waits == [0] * 90


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("cancellable", [True, False])
def test_sleepers_wake_to_free_slots_though_no_guess_ever_ends_and_only_timers_drive_the_quota(cancellable, seed):
    quota, dice, now, guesses = Quota(Limit(12, cancellable=cancellable)), random.Random(seed), 0.0, 0
    wakes = {f"run{number}": dice.uniform(1, 4000) for number in range(10)}
    for run, until in wakes.items():
        quota.join(run)
        quota.sleep(run, until, LONGEST)
    for number in range(100):
        quota.guess(number, "wide", now, 1.0)
    while wakes:
        due = {run for run, until in wakes.items() if until <= now}
        for run in due:
            del wakes[run]
            quota.need(run, run, now)
        for todo in quota.step(now):
            if isinstance(todo, Preempt):
                quota.release(todo.holder, now, hung_up=True, rest=0 if cancellable else 10**6)
            elif isinstance(todo, Start):
                guesses += todo.holder not in due
                due.discard(todo.holder)
        assert not due
        now = min([*wakes.values(), (quota.wake_at(now) or 10**6) + 0.001])
    assert guesses > 2


def test_a_run_that_fell_asleep_before_it_had_a_seat_lends_that_too():
    crowd = Crowd(3, 0, cancellable=False, guess_seconds=2)
    crowd.play(1)
    crowd.quota.join("late")
    crowd.play(0.5)
    crowd.quota.sleep("late", 3600, LONGEST)
    crowd.play(3)
    assert crowd.guessing == 2
