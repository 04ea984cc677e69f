"""A gateway may stall with all that it holds, so it gets no seat that another's run could want before that is freed."""

import pytest

from lookahead.gateway.members.shares import Pool, Share, divide, want_of
from lookahead.quota.limit import Limit
from lookahead.quota.machine import COOLING, Preempt, Quota, Seated, Start
from lookahead.store.members import Want

pytestmark = pytest.mark.quick

POOL, RUNS = Pool("model", "slots", 40, cancellable=True), [f"run{number}" for number in range(24)]


def after_one_call_each():
    quota = Quota(Limit(40, cancellable=True))
    for run in RUNS:
        quota.join(run)
        quota.need(run, run, 0)
    quota.step(0)
    for run in RUNS:
        quota.release(run, 1, tokens=0)
    return quota


def part_beside(other, quota, now):
    return divide(POOL.total, {"home": want_of(POOL, quota.demand(now)), "other": other}, POOL.reserve)[1]["home"]


GUESSER = Want(seats=1, guesses=100, scripts=1)


def test_silent_runs_keep_their_seats_at_their_gateway():
    quota = after_one_call_each()
    for now in range(1, 10):
        assert part_beside(GUESSER, quota, now) >= len(RUNS)
    assert quota.seats.kept == len(RUNS)


@pytest.mark.parametrize(("left", "is_kept"), [(3000, False), (650, True), (20, True)])
def test_a_sleepers_seat_comes_home_in_time_to_outwait_a_lost_gateway(left, is_kept):
    quota = after_one_call_each()
    for run in RUNS:
        quota.sleep(run, 3600, longest_call=30)
    assert (part_beside(GUESSER, quota, 3600 - left) >= len(RUNS)) == is_kept
    assert quota.seats.kept == 0


def test_runs_that_are_awake_elsewhere_come_before_lent_seats():
    quota = after_one_call_each()
    for run in RUNS:
        quota.sleep(run, 100, longest_call=30)
    assert part_beside(Want(seats=30, guesses=30, scripts=30), quota, 2) <= 10


def test_a_sleeper_does_not_wait_for_a_guess_that_is_longer_than_any_call_before():
    quota = Quota(Limit(1))
    quota.join("sleeper")
    quota.step(0)
    quota.sleep("sleeper", 50, longest_call=30)
    quota.guess("slow", "other", 0, odds=1.0)
    quota.step(0)
    quota.need("awake", "sleeper", 50)
    assert quota.step(50)


def full_of_guesses(pool=POOL, failing=()):
    """Return the quota of a gateway that holds the whole pool, with 24 silent runs and all the guesses that fit."""
    quota, share = after_one_call_each(), Share("slots:model", pool, "home")
    for number in range(100):
        quota.guess(number, RUNS[0], 2, odds=1.0)
    share.confirm(pool.total)
    share.plan(want_of(pool, quota.demand(2)), [], 2, failing)
    quota.limit = share.apply(Limit(cancellable=pool.cancellable))
    quota.step(2)
    return quota


def test_empty_seats_stand_in_for_the_reserve_only_if_guesses_are_cancellable_and_no_gateway_is_failing():
    quotas = full_of_guesses(), full_of_guesses(failing=["other"]), full_of_guesses(POOL._replace(cancellable=False))
    assert [quota.demand(2).guessing for quota in quotas] == [16, 12, 8]


@pytest.mark.parametrize(("returning", "waiting"), [(0, 0), (20, 0), (24, 4)])
def test_new_runs_start_at_once_in_empty_seats_which_are_given_back_after_one_hang_up(returning, waiting):
    quota, new = full_of_guesses(), [f"new{number}" for number in range(6)]
    for run in new:
        quota.join(run)
    todo = quota.step(3)
    seated = [it.run for it in todo if isinstance(it, Seated)]
    assert len(seated) == 4
    for guess in (it.holder for it in todo if isinstance(it, Preempt)):
        quota.release(guess, 3, hung_up=True)
    for run in (callers := seated + RUNS[:returning]):
        quota.need(run, run, 3)
    assert sum(isinstance(it, Start) for it in quota.step(3)) == len(callers) - waiting
    assert quota.demand(3).busy <= POOL.total
    quota.step(3 + COOLING)
    demand = quota.demand(3 + COOLING)
    assert not demand.waiting and not demand.runs_waiting and demand.floor <= POOL.total
