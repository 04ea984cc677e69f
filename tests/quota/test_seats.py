"""When guesses may borrow the seat of a live run, on a virtual clock."""

import random

import pytest

from lookahead.quota.limit import Limit
from lookahead.quota.machine import COOLING, Preempt, Quota, Start
from lookahead.quota.seats import QUIET_SECONDS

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


@pytest.mark.parametrize(("cancellable", "guess_seconds"), [(True, 1000), (False, LONGEST), (False, 70)])
def test_sleepers_lend_their_seats_and_all_wake_at_once_to_free_slots(cancellable, guess_seconds):
    crowd = Crowd(21, 20, cancellable, guess_seconds)
    for run in crowd.runs:
        crowd.quota.sleep(run, crowd.now + 200, LONGEST)
    crowd.play(1)
    assert crowd.guessing == 20
    crowd.play(199)
    crowd.call(*crowd.runs)
    crowd.play(1)
    assert crowd.waits == [0] * 20


def test_a_sleep_that_a_guess_could_outlast_lends_nothing():
    crowd = Crowd(21, 20, cancellable=False)
    for run in crowd.runs:
        crowd.quota.sleep(run, crowd.now + LONGEST, LONGEST)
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


def test_an_unused_seat_is_lent_until_its_run_makes_a_call():
    crowd = Crowd(3, 0, cancellable=False, guess_seconds=1)
    crowd.quota.seats.add("other", is_unused=True)
    crowd.quota.sleep("other", 1, LONGEST)
    crowd.quota.seats.keep("other")
    crowd.play(3)
    assert crowd.guessing == 2
    crowd.call("other")
    crowd.play(3)
    assert crowd.guessing == 1


@pytest.mark.parametrize(("cancellable", "lent"), [(True, 60), (False, 0)])
def test_quiet_runs_lend_seats_only_to_guesses_that_can_be_cancelled(cancellable, lent):
    crowd = Crowd(91, 90, cancellable)
    crowd.play(1)
    assert crowd.guessing == 0
    crowd.play(2 * QUIET_SECONDS)
    assert crowd.guessing == lent


@pytest.mark.parametrize("seed", range(3))
def test_quiet_runs_that_come_back_at_random_never_wait(seed):
    crowd, dice = Crowd(80, 90, cancellable=True), random.Random(seed)
    for _ in range(2000):
        crowd.call(*(run for run in crowd.runs if dice.random() < TICK / 10))
        crowd.play(TICK)
    assert crowd.guessing > 20 and len(crowd.waits) > 500 and not any(crowd.waits)


def test_a_burst_that_outgrows_the_cushion_waits_only_for_the_hang_ups():
    crowd = Crowd(91, 90, cancellable=True)
    crowd.play(10)
    crowd.call(*crowd.runs)
    crowd.play(1)
    assert len(crowd.waits) == 90 and crowd.waits.count(0) > 30 and max(crowd.waits) <= COOLING + 2 * TICK


def test_seats_that_are_recalled_during_a_stall_are_all_free_when_it_ends():
    crowd = Crowd(91, 90, cancellable=True)
    crowd.play(10)
    for _ in range(40):
        crowd.quota.seats.recall_quiet()
        crowd.play(0.25)
    crowd.call(*crowd.runs)
    crowd.play(10)
    assert crowd.waits == [0] * 90 and crowd.guessing == 60


def test_a_run_that_fell_asleep_before_it_had_a_seat_lends_that_too():
    crowd = Crowd(3, 0, cancellable=False, guess_seconds=2)
    crowd.play(1)
    crowd.quota.join("late")
    crowd.play(0.5)
    crowd.quota.sleep("late", 3600, LONGEST)
    crowd.play(3)
    assert crowd.guessing == 2


def test_seats_stop_being_quiet_when_their_quota_stops_being_cancellable():
    crowd = Crowd(91, 90, cancellable=True, guess_seconds=1)
    crowd.play(10)
    crowd.quota.limit = Limit(91)
    crowd.play(2)
    assert crowd.guessing == 0
